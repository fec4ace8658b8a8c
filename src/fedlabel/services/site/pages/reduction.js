// Reduces an image to the size of the window, by the rule of `reduce_samples` in previews.py.

/** Return `width` × `height` samples: of each block, the one that is farthest from its mean. */
export function reduceSamples(image, width, height) {
  const { samples } = image;
  if (width === image.width && height === image.height) return samples;
  const [lowest] = image.sample_range; // A dead pixel below it would hide a hot one.
  const listEdges = (size, count) =>
    Int32Array.from({ length: count + 1 }, (_, index) => (index * size) / count);
  const [columns, rows] = [listEdges(image.width, width), listEdges(image.height, height)];
  const reduced = new Float32Array(width * height);
  for (let row = 0; row < height; row++) {
    for (let column = 0; column < width; column++) {
      let minimum = Infinity;
      let maximum = -Infinity;
      let sum = 0;
      let count = 0;
      for (let y = rows[row]; y < rows[row + 1]; y++) {
        for (let x = columns[column]; x < columns[column + 1]; x++) {
          const sample = samples[y * image.width + x];
          if (!(sample >= lowest && sample < Infinity)) continue;
          if (sample < minimum) minimum = sample;
          if (sample > maximum) maximum = sample;
          sum += sample;
          count++;
        }
      }
      const mean = sum / count;
      reduced[row * width + column] = (mean - minimum) / 1.5 > maximum - mean ? minimum : maximum;
    }
  }
  return reduced;
}
