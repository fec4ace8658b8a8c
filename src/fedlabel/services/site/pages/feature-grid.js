// The feature vector of a frame that has no image. Its tiles must not resemble a thermal image.

import { createElement } from "./dom.js";

const MAX_ANNOTATED_FEATURE_COUNT = 100;
const valueFormat = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 2,
  notation: "compact",
});

export function createFeatureGrid(features) {
  const minimum = Math.min(...features);
  const span = Math.max(...features) - minimum || 1;
  const cells = features.map((value, index) => {
    const text = features.length <= MAX_ANNOTATED_FEATURE_COUNT ? valueFormat.format(value) : "";
    const cell = createElement("div", { title: `Feature ${index}: ${value.toPrecision(6)}` }, text);
    cell.style.setProperty("--level", (value - minimum) / span);
    return cell;
  });
  const grid = createElement("div", {}, ...cells);
  grid.style.setProperty("--column-count", Math.ceil(Math.sqrt(features.length)));
  const caption =
    `Not an image: the frame's ${features.length} feature values, row by row. ` +
    "A stronger color is a larger value, not a temperature.";
  const captionElement = createElement("figcaption", { className: "muted" }, caption);
  return createElement("figure", { className: "feature-grid" }, captionElement, grid);
}
