// Maps the samples of a single-channel image to colors.

const LEVEL_COUNT = 256;

/** Evenly spaced color stops. */
export const PALETTES = {
  inferno: ["#000004", "#57106e", "#bc3754", "#f98e09", "#fcffa4"],
  grey: ["#000", "#fff"],
  rainbow: ["#20106a", "#1c6ff0", "#19d3c5", "#7fe03c", "#fbd524", "#f0561a", "#8a0a05"],
};

export const formatGradient = (name) => `linear-gradient(to right, ${PALETTES[name]})`;

function createLookupTable(name) {
  const context = new OffscreenCanvas(LEVEL_COUNT, 1).getContext("2d", {
    willReadFrequently: true,
  });
  const gradient = context.createLinearGradient(0, 0, LEVEL_COUNT, 0);
  PALETTES[name].forEach((color, index, { length }) =>
    gradient.addColorStop(index / (length - 1), color),
  );
  context.fillStyle = gradient;
  context.fillRect(0, 0, LEVEL_COUNT, 1);
  return new Uint32Array(context.getImageData(0, 0, LEVEL_COUNT, 1).data.buffer);
}

/** Fill `canvas` with `samples`. Values outside `[low, high]` take the palette's end colors. */
export function drawSamples(canvas, samples, paletteName, [low, high]) {
  const colors = createLookupTable(paletteName);
  const image = new ImageData(canvas.width, canvas.height);
  const pixels = new Uint32Array(image.data.buffer);
  const gain = LEVEL_COUNT / (high - low);
  for (let index = 0; index < samples.length; index++) {
    const level = Math.max(0, Math.min((samples[index] - low) * gain, LEVEL_COUNT - 1));
    pixels[index] = colors[level | 0];
  }
  canvas.getContext("2d").putImageData(image, 0, 0);
}
