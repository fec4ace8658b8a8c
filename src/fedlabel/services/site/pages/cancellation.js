// The operator's dialog that cancels unanswered frames, after showing what that exposes.

import { callApi } from "./api.js";
import { showResult } from "./components.js";
import { createNotice, formatCount, getElement } from "./dom.js";

const PATH = "/v1/queue/cancellation";
const CANCELLATION_TIMEOUT_MS = 30_000;

const pendingRequests = new Set();

/** Resolve with false if a pending cancellation is refused, and the operator stays. */
export async function confirmSignOut() {
  const error = (await Promise.allSettled(pendingRequests)).find(({ reason }) => reason)?.reason;
  return !error || confirm(`The cancellation failed: ${error.message}. Sign out anyway?`);
}

window.onbeforeunload = (event) => {
  if (pendingRequests.size) event.preventDefault();
};

async function cancelPicks({ first_round_index }) {
  const request = callApi("POST", PATH, {
    body: { first_round_index },
    timeoutMs: CANCELLATION_TIMEOUT_MS,
  });
  pendingRequests.add(request);
  // The reply to a retry counts only what the first attempt has left, so no count is shown.
  await request.finally(() => pendingRequests.delete(request));
  return createNotice("good", "All unanswered frames are cancelled.");
}

async function loadPreview(form) {
  const preview = await callApi("GET", PATH);
  form.onsubmit = (event) => {
    event.preventDefault();
    form.hidden = true;
    showResult(getElement("cancellation-text"), "Cancelling…", cancelPicks(preview));
  };
  form.querySelector("button").textContent = `Cancel ${formatCount(preview.pick_count)} frames`;
  form.reset();
  form.hidden = false;
  return createNotice("warning", preview.exposure);
}

export function showCancellationDialog() {
  const dialog = getElement("cancellation");
  const form = dialog.querySelector("form");
  form.hidden = true;
  dialog.querySelector(":scope > button").onclick = () => dialog.close();
  dialog.showModal();
  showResult(getElement("cancellation-text"), "Loading…", loadPreview(form));
}
