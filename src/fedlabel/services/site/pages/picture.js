// Loads the picture of a frame: its image, or else a notice and its features.

import { callApi } from "./api.js";
import { createButton, createElement, createNotice } from "./dom.js";
import { createFeatureGrid } from "./feature-grid.js";
import { createViewer } from "./viewer.js";

const PREVIEW_SIDE = 1024;
const FULL_SIDE = 8192;
const DECODING_TIMEOUT_MS = 6000;
const OUTAGE_TEXT =
  "The image is unavailable: the site or its image directory does not respond. " +
  "Tell your operator if this lasts. Retrying…";
const SAMPLE_ARRAYS = { uint8: Uint8Array, uint16: Uint16Array, float32: Float32Array };

/** Return the preview's metadata with `samples` or `bitmap`, or null if the frame names no image. */
async function loadImage(assignment, maxSide, signal, onRetry) {
  if (assignment.image_uri === null) return null;
  const path = `/v1/assignments/${encodeURIComponent(assignment.assignment_id)}/preview`;
  const form = await callApi("GET", `${path}?max_side=${maxSide}`, {
    signal,
    onRetry,
    timeoutMs: DECODING_TIMEOUT_MS,
  });
  if (!form) return null;
  const [metadata, pixels] = [JSON.parse(form.get("metadata")), form.get("pixels")];
  if (metadata.encoding === "jpeg") return { ...metadata, bitmap: await createImageBitmap(pixels) };
  return { ...metadata, samples: new SAMPLE_ARRAYS[metadata.encoding](await pixels.arrayBuffer()) };
}

/** Fill `container` with the picture of `assignment`, unless `signal` is aborted first. */
export async function showPicture(container, assignment, signal) {
  const placeholder = createElement("p", { className: "viewport loading" }, "Loading the image…");
  container.replaceChildren(placeholder);
  const showOutage = () => (placeholder.textContent = OUTAGE_TEXT);
  let children;
  try {
    const image = await loadImage(assignment, PREVIEW_SIDE, signal, showOutage);
    children = image
      ? createViewer(image, () => loadImage(assignment, FULL_SIDE, signal))
      : [createFeatureGrid(assignment.features)];
  } catch (error) {
    const heading = createElement("strong", {}, "The image is unavailable: ");
    const retry = createButton("Try again", () => showPicture(container, assignment, signal));
    const text = `${error.message}. The site's operator can restore it. `;
    children = [createNotice("bad", heading, text, retry), createFeatureGrid(assignment.features)];
  }
  if (!signal.aborted) container.replaceChildren(...children);
}
