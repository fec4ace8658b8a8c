// The labeling page: claim a frame, wait for an answer, save it, and repeat.
//
// A class is accepted only for a frame that the expert has had time to see. Each action changes the
// view at once, while answers are saved in order. Unacknowledged ones are resent after a reload.

import {
  describeAnswer,
  enableActions,
  highlightAnswer,
  resetNote,
  setActionHandler,
  showClasses,
} from "./answers.js";
import { ApiError, callApi, sleep, storage } from "./api.js";
import { createBadge, formatTime, getElement } from "./dom.js";
import { describeEmptyQueue } from "./empty-queue.js";
import { watchRequest } from "./outage.js";
import { showPicture } from "./picture.js";
import { startSession, waitForTick } from "./session.js";

/** A press that follows the picture sooner cannot be a reaction to it. */
const MIN_DISPLAY_MS = 200;
/** A frame whose picture takes longer may be discarded, so that it cannot block the batch. */
const MAX_LOADING_MS = 10_000;
const SIGN_OUT_TIMEOUT_MS = 5000;
const RESUME_PATH = "/v1/claims?resume_only=true";
const UNATTENDED_MS = 5 * 60_000;
const FRAME_ACTIONS = ["open-note", "discard", "classify", "save-note"];

let viewController = new AbortController();
let shownAssignment = null;
let openAssignmentId = null;
let lastInputTime = Date.now();
let lastDeclineTime = -Infinity;
let pendingSave = Promise.resolve();

function showSaveState(tone, textContent) {
  Object.assign(getElement("save-state"), { className: `notice ${tone}`, textContent });
}

function showSection(visibleId, title) {
  for (const id of ["frame", "empty-queue"]) getElement(id).hidden = id !== visibleId;
  document.title = `${title} · fedlabel`;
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

/** Return an assignment, or else show why there is none. */
async function claimFrame(signal) {
  // An unanswered frame delays every site's model, so none is claimed for an absent expert.
  const isStopped = getElement("stop").checked;
  const isOffDuty = isStopped || document.hidden;
  // Only the site knows of a claim by another tab, or by a request that this page has abandoned.
  if (isStopped || openAssignmentId) {
    const assignment = await callSite("POST", RESUME_PATH, signal);
    if (assignment) return assignment;
    openAssignmentId = null;
  }
  const mayBeAbsent = isOffDuty || Date.now() - lastInputTime > UNATTENDED_MS;
  let queue = mayBeAbsent ? await callSite("GET", "/v1/queue", signal) : null;
  // Only an expert who would have taken a frame may count as idle. See docs/privacy.md.
  if (!isOffDuty && queue?.queued_count) lastDeclineTime = Date.now() - UNATTENDED_MS;
  const hasDeclined = lastDeclineTime > lastInputTime;
  if (!isOffDuty && !hasDeclined && !queue?.queued_count) {
    // `idle_only` leaves a frame that was queued since the read above.
    const path = mayBeAbsent ? "/v1/claims?unattended=true&idle_only=true" : "/v1/claims";
    // The expert may leave during an outage, so a retry only asks for a claim that was applied.
    const onRetry = (timeoutMs) => (nextClaimTimeoutMs = timeoutMs);
    const options = { retryPath: RESUME_PATH, timeoutMs: nextClaimTimeoutMs, onRetry };
    nextClaimTimeoutMs = undefined;
    const assignment = await callSite("POST", path, signal, options);
    if (assignment) return assignment;
  }
  queue ??= await callSite("GET", "/v1/queue", signal);
  if (isStopped) {
    showMessage("You have stopped", "Close the page, or clear “Stop after this frame” to go on.");
  } else if (queue.queued_count) {
    showMessage("● Frames are waiting", "Click anywhere or press Enter to start.");
  } else if (hasDeclined) {
    showMessage("● Are you on duty?", "Click anywhere or press Enter, so that the batch can close.");
  } else {
    showMessage("No frames to label", ...describeEmptyQueue(queue));
  }
}

async function waitForAssignment(signal) {
  for (;;) {
    if (storage.get("isSigningOut")) viewController.abort();
    try {
      const assignment = await claimFrame(signal);
      openAssignmentId = assignment?.assignment_id;
      if (assignment) return assignment;
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      showMessage("Labeling is suspended", "Tell your operator:", `${error.message}.`);
    }
    enableWithCorrection([], signal);
    await waitForTick();
  }
}

async function showNextFrame(signal) {
  enableWithCorrection(["open-note"], signal);
  await pendingSave;
  const assignment = await waitForAssignment(signal);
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
  const description = `${assignment.frame_id} as “${describeAnswer(answer)}”`;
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
    showSaveState("bad", `Could not save ${description}: ${describeRefusal(error, assignment)}`);
    if (storage.get("unsavedAnswers").length === 1) storage.set("lastAnswer", { assignment });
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
  startView(type === "correct" ? showLastFrame : showNextFrame);
}

/** Resolve with false if the expert stays to answer a frame that may be open. */
async function confirmSignOut() {
  viewController.abort();
  await pendingSave;
  let warning = "You still have an open frame.";
  try {
    const signal = AbortSignal.timeout(SIGN_OUT_TIMEOUT_MS);
    if (!(await callApi("POST", RESUME_PATH, { signal }))) return true;
  } catch (error) {
    if (error instanceof ApiError) return true; // The site would accept no answer either.
    warning = "The site does not answer, so you may still have an open frame.";
  }
  return confirm(`${warning} Until you answer it, no site gets a new model. Sign out anyway?`);
}

getElement("stop").checked = Boolean(storage.get("isStopped"));
getElement("stop").onchange = ({ target }) => storage.set("isStopped", target.checked);
const sessionStart = startSession(["expert"], "Expert token", confirmSignOut);
// Without a valid token, the site would refuse the answers, and the page would drop them.
pendingSave = sessionStart.then(async () => {
  for (const _ of storage.get("unsavedAnswers") ?? []) await sendOldestAnswer();
});
const session = await sessionStart;
showClasses(session.classes);
window.onbeforeunload = (event) => {
  if (openAssignmentId || storage.get("unsavedAnswers")?.length) event.preventDefault();
};
for (const type of ["keydown", "pointerdown"]) {
  addEventListener(type, () => (lastInputTime = Date.now()));
}
// Chromium does not freeze a background tab that holds a Web Lock.
navigator.locks.request("labeling", { mode: "shared" }, () => new Promise(() => {}));
setActionHandler(handleAction);
startView(showNextFrame);
