// The labeling page: claim a frame, wait for an answer, save it, and repeat.
//
// A class is accepted only for a frame that the expert has had time to see. Each action changes the
// view at once, while answers are saved in order. Unacknowledged ones are resent after a reload.
// turns.js decides when the page may claim.

import {
  describeAnswer,
  enableActions,
  highlightAnswer,
  resetNote,
  setActionHandler,
  showClasses,
} from "./answers.js";
import { ApiError, EarlyClaimError, callApi, sleep, storage } from "./api.js";
import { createBadge, formatTime, getElement } from "./dom.js";
import { watchRequest } from "./outage.js";
import { showPicture } from "./picture.js";
import { describeEmptyQueue, describeRemainingSlots } from "./queue-texts.js";
import { startSession, waitForTick } from "./session.js";
import {
  confirmPresence,
  isPresent,
  offerConfirmation,
  requireConfirmation,
  showCountdown,
  waitForPresenceChange,
} from "./turns.js";

/** A press that follows the picture sooner cannot be a reaction to it. */
const MIN_DISPLAY_MS = 200;
/** A frame whose picture takes longer may be discarded, so that the expert can go on. */
const MAX_LOADING_MS = 10_000;
const SIGN_OUT_TIMEOUT_MS = 5000;
const RESUME_PATH = "/v1/claims?resume_only=true";
const FRAME_ACTIONS = ["open-note", "discard", "classify", "save-note"];

let viewController = new AbortController();
let shownAssignment = null;
let openAssignmentId = null;
let pendingSave = Promise.resolve();
let lastSaveFailure = null;

function showSaveState(tone, textContent) {
  Object.assign(getElement("save-state"), { className: `notice ${tone}`, textContent });
}

function showSection(visibleId, title) {
  for (const id of ["frame", "empty-queue"]) getElement(id).hidden = id !== visibleId;
  document.title = `${title} · fedlabel`;
  offerConfirmation(false);
  getElement("countdown").hidden = true;
}

function showMessage(title, reason = "", forecast = "") {
  getElement("empty-title").textContent = title;
  getElement("empty-reason").textContent = reason;
  getElement("empty-forecast").textContent = forecast;
  highlightAnswer(undefined);
  showSection("empty-queue", title);
}

/** Resolve once the picture of `assignment` is on the page. */
function showFrame(assignment, badge, answer, signal) {
  const { frame_id: frameId, captured_at: capturedAt } = assignment;
  shownAssignment = assignment;
  getElement("frame-id").textContent = frameId;
  getElement("frame-time").textContent = capturedAt && `Captured ${formatTime(capturedAt)}`;
  getElement("frame-note").replaceChildren(badge);
  showClasses(assignment.classes);
  highlightAnswer(answer);
  showSection("frame", "● Frame to label");
  return showPicture(getElement("picture"), assignment, signal);
}

/** End the current view, and run `showView(signal)` until it is ended in turn. */
function startView(showView) {
  viewController.abort();
  viewController = new AbortController();
  const { signal } = viewController;
  showView(signal).catch((error) => {
    if (!signal.aborted) throw error;
  });
}

function enableWithCorrection(types, signal) {
  signal.throwIfAborted();
  enableActions(storage.get("lastAnswer") ? [...types, "correct"] : types);
}

async function callSite(method, path, signal, options) {
  const result = await watchRequest(callApi(method, path, { signal, ...options }), ({ warnings }) =>
    showMessage(
      "The site is unavailable",
      "Your saved answers are kept. Tell your operator:",
      warnings[0],
    ),
  );
  signal.throwIfAborted();
  return result;
}

/** Set after a failed claim, since a slow site may need longer than the default timeout. */
let nextClaimTimeoutMs;

function showRemainingSlots(queue) {
  getElement("remaining-slots").textContent = describeRemainingSlots(queue);
}

/** Update the count of remaining slots without delaying the view. */
function refreshRemainingSlots(signal) {
  callApi("GET", "/v1/queue", { signal }).then(showRemainingSlots, () => {});
}

function takeTurn(signal) {
  // The expert may leave during an outage, so a retry only asks for a claim that was applied.
  const onRetry = (timeoutMs) => (nextClaimTimeoutMs = timeoutMs);
  const options = { retryPath: RESUME_PATH, timeoutMs: nextClaimTimeoutMs, onRetry };
  nextClaimTimeoutMs = undefined;
  return callSite("POST", "/v1/claims", signal, options);
}

/** Return an assignment, or else show why there is none. */
async function claimFrame(signal) {
  const isStopped = getElement("stop").checked;
  // Only the site knows of a claim by another tab, or by a request that this page has abandoned.
  if (isStopped || openAssignmentId) {
    const assignment = await callSite("POST", RESUME_PATH, signal);
    if (assignment) return assignment;
    openAssignmentId = null;
  }
  const assignment = !isStopped && isPresent() && (await takeTurn(signal));
  if (assignment) return assignment;
  const queue = await callSite("GET", "/v1/queue", signal);
  showRemainingSlots(queue);
  if (isStopped) {
    showMessage("You have stopped", "Close the page, or clear “Stop after this frame” to go on.");
  } else if (queue.today_slot_count) {
    showMessage("● Frames are waiting");
    offerConfirmation(true);
  } else {
    requireConfirmation();
    showMessage("No frames to label", ...describeEmptyQueue(queue));
  }
}

async function waitForTurn({ turnSeconds, isBlank }, signal) {
  if (isBlank) {
    requireConfirmation();
    showMessage("● No frame in this turn", "Empty turns hide how many frames your site has.");
  } else {
    showMessage("Short pause", "An even pace hides which frames take you longer.");
  }
  offerConfirmation(isBlank);
  enableWithCorrection([], signal);
  refreshRemainingSlots(signal);
  await showCountdown(turnSeconds, signal);
}

async function waitForAssignment(signal) {
  for (;;) {
    if (storage.get("isSigningOut")) viewController.abort();
    try {
      const assignment = await claimFrame(signal);
      openAssignmentId = assignment?.assignment_id;
      if (assignment) return assignment;
    } catch (error) {
      if (error instanceof EarlyClaimError) {
        await waitForTurn(error, signal);
        continue;
      }
      if (!(error instanceof ApiError)) throw error;
      showMessage("Labeling is suspended", "Tell your operator:", `${error.message}.`);
    }
    enableWithCorrection([], signal);
    await Promise.race([waitForTick(), waitForPresenceChange()]);
  }
}

async function showNextFrame(signal) {
  enableWithCorrection(["open-note"], signal);
  await pendingSave;
  const assignment = await waitForAssignment(signal);
  refreshRemainingSlots(signal);
  const badge = createBadge("neutral", `${storage.get("savedCount") ?? 0} saved this session`);
  const display = showFrame(assignment, badge, undefined, signal).then(() => sleep(MIN_DISPLAY_MS));
  enableWithCorrection(["open-note"], signal);
  await Promise.race([display, sleep(MAX_LOADING_MS)]);
  enableWithCorrection(["open-note", "discard"], signal);
  await display;
  enableWithCorrection(FRAME_ACTIONS, signal);
}

/** The expert has seen this frame before, so the next key may answer it. */
function showLastFrame(signal) {
  const { assignment, answer } = storage.get("lastAnswer");
  const badge = createBadge("warning", "Correcting the last answer");
  const { classes } = storage.get("session");
  resetNote(answer?.note);
  enableActions([...FRAME_ACTIONS, "cancel"]);
  return showFrame({ ...assignment, classes, isCorrection: true }, badge, answer, signal);
}

function describeRefusal({ status, message }, assignment) {
  if (status === 400) return "the list of classes has changed. Choose again.";
  // A conflict that does not name the assignment concerns the class or the whole site.
  if (status === 409 && message && !message.includes(assignment.assignment_id))
    return `${message}. Tell your operator.`;
  if (assignment.isCorrection)
    return "the saved answer can no longer be changed here. Ask your operator to correct it.";
  return "the frame was already answered in another tab, or was withdrawn.";
}

async function sendOldestAnswer() {
  const [{ assignment, answer }] = storage.get("unsavedAnswers");
  const description = `${assignment.frame_id ?? "your earlier answer"} as “${describeAnswer(answer)}”`;
  const path = `/v1/labels/${encodeURIComponent(assignment.assignment_id)}`;
  showSaveState("warning", `Saving ${description}…`);
  try {
    const body = { ...answer, replace: assignment.isCorrection };
    const saved = await callApi("PUT", path, { body });
    // The site acknowledges the repeat of an answer that an operator has since corrected.
    if (saved.correction_count && saved.label !== answer.label) throw new ApiError(409);
    storage.set("savedCount", storage.get("savedCount") + (assignment.isCorrection ? 0 : 1));
    showSaveState("good", `Saved ${description}`);
  } catch (error) {
    // The page is being unloaded, and the answers stay queued for the next sign-in.
    if (error.status === 401) return new Promise(() => {});
    lastSaveFailure = `Could not save ${description}: ${describeRefusal(error, assignment)}`;
    showSaveState("bad", lastSaveFailure);
    const isLastShown = assignment.frame_id && storage.get("unsavedAnswers").length === 1;
    if (isLastShown) storage.set("lastAnswer", { assignment });
  }
  if (assignment.assignment_id === openAssignmentId) openAssignmentId = null;
  storage.set("unsavedAnswers", storage.get("unsavedAnswers").slice(1));
}

const scheduleSave = () => (pendingSave = pendingSave.then(sendOldestAnswer));

function handleAction(type, answer) {
  if (answer) {
    const submission = { assignment: shownAssignment, answer };
    storage.set("lastAnswer", submission);
    storage.set("unsavedAnswers", [...(storage.get("unsavedAnswers") ?? []), submission]);
    highlightAnswer(answer);
    scheduleSave();
  }
  confirmPresence();
  startView(type === "correct" ? showLastFrame : showNextFrame);
}

/** Resolve with false if the expert stays, because of a refused answer or an open frame. */
async function confirmSignOut() {
  viewController.abort();
  lastSaveFailure = null;
  await pendingSave;
  if (lastSaveFailure && !confirm(`${lastSaveFailure} Sign out anyway?`)) return false;
  let warning = "You still have an open frame.";
  try {
    const signal = AbortSignal.timeout(SIGN_OUT_TIMEOUT_MS);
    if (!(await callApi("POST", RESUME_PATH, { signal }))) return true;
  } catch (error) {
    if (error instanceof ApiError) return true; // The site would accept no answer either.
    warning = "The site does not answer, so you may still have an open frame.";
  }
  return confirm(`${warning} No other expert can answer it. Sign out anyway?`);
}

/** Omit the frames, because the token that was allowed to see them is no longer valid. */
function getUnsavedData() {
  const unsavedAnswers = storage.get("unsavedAnswers")?.map(({ assignment, answer }) => {
    const { assignment_id, isCorrection } = assignment;
    return { assignment: { assignment_id, isCorrection }, answer };
  });
  return unsavedAnswers?.length ? { unsavedAnswers } : null;
}

getElement("stop").checked = Boolean(storage.get("isStopped"));
getElement("stop").onchange = ({ target }) => {
  storage.set("isStopped", target.checked);
  confirmPresence();
};
const sessionStart = startSession(["expert"], "Expert token", confirmSignOut, getUnsavedData);
// Without a valid token, the site would refuse the answers, and the page would drop them.
pendingSave = sessionStart.then(async () => {
  for (const _ of storage.get("unsavedAnswers") ?? []) await sendOldestAnswer();
});
const session = await sessionStart;
showClasses(session.classes);
window.onbeforeunload = (event) => {
  if (openAssignmentId || storage.get("unsavedAnswers")?.length) event.preventDefault();
};
// Chromium does not freeze a background tab that holds a Web Lock.
navigator.locks.request("labeling", { mode: "shared" }, () => new Promise(() => {}));
setActionHandler(handleAction);
confirmPresence();
startView(showNextFrame);
