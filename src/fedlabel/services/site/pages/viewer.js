// An image with zoom and, if it has one channel, a palette, a scale and a contrast control.

import { storage } from "./api.js";
import { createButton, createElement, createNote } from "./dom.js";
import { PALETTES, drawSamples, formatGradient } from "./palettes.js";
import { reduceSamples } from "./reduction.js";

const MAX_ZOOM = 16;
const RANGE_STEP_COUNT = 100;

const formatSample = (value) => value.toLocaleString("en", { maximumSignificantDigits: 5 });

const createLabel = (text, control) =>
  createElement("label", { className: "row muted" }, text, control);

function enablePanning(viewport) {
  viewport.addEventListener(
    "pointermove",
    ({ buttons, pointerType, movementX, movementY, target }) => {
      if (buttons && pointerType === "mouse" && target !== viewport)
        viewport.scrollBy(-movementX, -movementY);
    },
  );
}

function createZoomControls(viewport, onZoom) {
  let zoom = 1;
  const text = createNote("1×");
  const multiplyZoom = (factor) => {
    zoom *= factor;
    const { scrollLeft, scrollTop, clientWidth, clientHeight } = viewport;
    const keepCenter = (offset, size) => (offset + size / 2) * factor - size / 2;
    viewport.style.setProperty("--zoom", zoom);
    viewport.scrollTo(keepCenter(scrollLeft, clientWidth), keepCenter(scrollTop, clientHeight));
    text.textContent = `${zoom}×`;
    zoomOut.disabled = zoom === 1;
    zoomIn.disabled = zoom === MAX_ZOOM;
    onZoom();
  };
  const createZoomButton = (key, ariaLabel, factor) =>
    createButton(key, () => multiplyZoom(factor), {
      ariaLabel,
      ariaKeyShortcuts: key,
      className: "zoom",
    });
  const zoomOut = createZoomButton("-", "Zoom out", 0.5);
  const zoomIn = createZoomButton("+", "Zoom in", 2);
  zoomOut.disabled = true;
  return createElement("div", { className: "row" }, zoomOut, text, zoomIn);
}

/** Return the `scale`, the `controls`, and `draw(canvas, samples)`, which applies their settings. */
function createColorMapping({ encoding, display_range, sample_range }, onChange) {
  const [minimum, maximum] = display_range;
  const stepSize = (maximum - minimum) / RANGE_STEP_COUNT;
  const options = Object.keys(PALETTES).map((name) => new Option(name));
  const palette = createElement("select", { ariaLabel: "Palette" }, ...options);
  palette.value = storage.get("palette") ?? (encoding === "uint8" ? "grey" : "inferno");
  palette.onchange = () => {
    storage.set("palette", palette.value);
    onChange();
  };
  // The sliders start at `display_range`, and reach the ends of `sample_range`.
  const [min, max] = sample_range.map((value) => (value - minimum) / (stepSize || 1));
  const limits = { min: Math.floor(min), max: Math.max(Math.ceil(max), RANGE_STEP_COUNT) };
  const sliders = [0, RANGE_STEP_COUNT].map((value) =>
    createElement("input", { type: "range", ...limits, value }),
  );
  const [low, high] = sliders;
  low.oninput = () => (low.value = Math.min(low.valueAsNumber, high.valueAsNumber - 1));
  high.oninput = () => (high.value = Math.max(high.valueAsNumber, low.valueAsNumber + 1));
  for (const slider of sliders) slider.addEventListener("input", onChange);

  const gradient = createElement("div");
  const scale = createElement("div", { className: "scale row muted" });
  const draw = (canvas, samples) => {
    const range = sliders.map(({ value }) => minimum + stepSize * value);
    drawSamples(canvas, samples, palette.value, range);
    gradient.style.background = formatGradient(palette.value);
    scale.replaceChildren(
      `Pixel value ≤ ${formatSample(range[0])}`,
      gradient,
      `≥ ${formatSample(range[1])}`,
    );
  };
  return { scale, controls: [palette, createLabel("Low", low), createLabel("High", high)], draw };
}

/** `loadFullImage()` is called at the first zoom if `image` is reduced. */
export function createViewer(image, loadFullImage) {
  const canvas = createElement("canvas", { role: "img", ariaLabel: "The frame's image" });
  const viewport = createElement("div", { className: "viewport" }, canvas);
  const resolution = createNote(image.is_reduced ? "Reduced; zoom in for full resolution" : "");
  const mapping = image.samples && createColorMapping(image, draw);
  let fullImageRequest, shown;

  // A browser that shrinks a canvas skips pixels, so the canvas is never larger than its box.
  function fitImage() {
    const fit = Math.min(canvas.clientWidth / image.width, canvas.clientHeight / image.height);
    const scale = Math.min(1, fit * devicePixelRatio || 1);
    const [width, height] = [image.width, image.height].map((size) => Math.ceil(size * scale));
    if (shown?.image === image && shown.width === width && shown.height === height) return;
    shown = { image, width, height, samples: mapping && reduceSamples(image, width, height) };
    draw();
  }

  function draw() {
    const { width, height } = shown;
    const context = Object.assign(canvas, { width, height }).getContext("2d");
    context.imageSmoothingQuality = "high";
    if (mapping) mapping.draw(canvas, shown.samples);
    else context.drawImage(image.bitmap, 0, 0, width, height);
  }

  async function showFullImage() {
    resolution.textContent = "Loading full resolution…";
    try {
      image = await loadFullImage();
      resolution.textContent = image.is_reduced
        ? "Highest available resolution"
        : "Full resolution";
      fitImage();
    } catch (error) {
      resolution.textContent = `Reduced: ${error.message}`;
    }
  }

  const zoomControls = createZoomControls(viewport, () => {
    if (image.is_reduced) fullImageRequest ??= showFullImage();
  });
  enablePanning(viewport);
  fitImage();
  new ResizeObserver(fitImage).observe(canvas);
  const controls = [zoomControls, ...(mapping?.controls ?? []), resolution];
  return [viewport, mapping?.scale ?? "", createElement("div", { className: "row" }, ...controls)];
}
