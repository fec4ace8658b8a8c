// The picture of a frame: its local image, or else a heat map of its features.

import { callApi } from "./api.js";
import { createElement } from "./dom.js";

// Five evenly spaced samples of the perceptually uniform "inferno" color map.
const COLOR_STOPS = ["#000004", "#57106e", "#bc3754", "#f98e09", "#fcffa4"];
const MAX_ANNOTATED_FEATURE_COUNT = 100;
const valueFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });

function interpolateColor(fraction) {
  const position = fraction * (COLOR_STOPS.length - 1);
  const index = Math.min(Math.floor(position), COLOR_STOPS.length - 2);
  const percent = 100 * (position - index);
  return `color-mix(in oklab, ${COLOR_STOPS[index]}, ${COLOR_STOPS[index + 1]} ${percent}%)`;
}

function createHeatMap(features) {
  const minimum = Math.min(...features);
  const maximum = Math.max(...features);
  const cells = features.map((value, index) => {
    const fraction = maximum > minimum ? (value - minimum) / (maximum - minimum) : 0.5;
    const text = features.length <= MAX_ANNOTATED_FEATURE_COUNT ? valueFormat.format(value) : "";
    const cell = createElement("div", { title: `Feature ${index}: ${value.toPrecision(6)}` }, text);
    cell.style.background = interpolateColor(fraction);
    cell.style.color = fraction > 0.6 ? "#000b" : "#fffb";
    return cell;
  });
  const properties = { className: "heat-map", role: "img", ariaLabel: "Heat map of the features" };
  const grid = createElement("div", properties, ...cells);
  grid.style.gridTemplateColumns = `repeat(${Math.ceil(Math.sqrt(features.length))}, 1fr)`;

  const scale = createElement("div");
  scale.style.background = `linear-gradient(to right in oklab, ${COLOR_STOPS})`;
  const [low, high] = [minimum, maximum].map(valueFormat.format);
  return [grid, createElement("div", { className: "legend muted" }, low, scale, high)];
}

async function loadImage(assignment) {
  const src = URL.createObjectURL(await callApi("GET", assignment.image_url));
  const image = createElement("img", { src, alt: `Frame ${assignment.frame_id}` });
  await image.decode().finally(() => URL.revokeObjectURL(src));
  return image;
}

/** Return the elements that show `assignment`. */
export async function createPicture(assignment) {
  if (!assignment.image_url) return createHeatMap(assignment.features);
  try {
    return [await loadImage(assignment)];
  } catch (error) {
    const text = `Showing the features, because the image failed to load: ${error.message}`;
    const notice = createElement("p", { className: "notice warning" }, text);
    return [notice, ...createHeatMap(assignment.features)];
  }
}
