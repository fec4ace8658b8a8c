// The labeling page: claim a frame, wait for an answer, save it, and repeat.
//
// A class is accepted only for a frame that the expert has had time to see. An unacknowledged
// answer is resent after a reload.

import {
  describeAnswer,
  enableActions,
  highlightAnswer,
  showClasses,
  waitForAction,
} from "./answers.js";
import { ApiError, callApi, sleep, storage } from "./api.js";
import { createBadge, formatTime, getElement } from "./dom.js";
import { describeEmptyQueue } from "./empty-queue.js";
import { watchRequest } from "./outage.js";
import { showPicture } from "./picture.js";
import { startSession, waitForTick } from "./session.js";

/** The default double-click interval of desktop systems. See journal/labeling-page.md. */
const MIN_ANSWER_INTERVAL_MS = 500;
/** A press that follows the picture sooner cannot be a reaction to it. */
const MIN_DISPLAY_MS = 200;

let answerInterval = Promise.resolve();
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

function showFrameHeading(assignment, badge) {
  const { frame_id: frameId, captured_at: capturedAt } = assignment;
  getElement("frame-id").textContent = frameId;
  getElement("frame-time").textContent = capturedAt && `Captured ${formatTime(capturedAt)}`;
  getElement("frame-note").replaceChildren(badge);
  showClasses(assignment.classes);
  showSection("frame", "● Frame to label");
}

/** Show `assignment`, and resolve with an answer or with an action of one of `otherTypes`. */
async function presentFrame(assignment, badge, otherTypes, savedAnswer) {
  const controller = new AbortController();
  const { signal } = controller;
  const enable = (...types) => signal.aborted || enableActions([...otherTypes, ...types]);
  showFrameHeading(assignment, badge);
  highlightAnswer(savedAnswer);
  const display = showPicture(getElement("picture"), assignment, signal).then(() =>
    sleep(MIN_DISPLAY_MS),
  );
  Promise.all([answerInterval, sleep(MIN_DISPLAY_MS)]).then(async () => {
    enable("discard");
    await display;
    enable("discard", "classify");
  });
  const action = await waitForAction();
  controller.abort();
  enableActions([]);
  answerInterval = sleep(MIN_ANSWER_INTERVAL_MS);
  return action;
}

async function presentEmptyQueue(otherTypes) {
  showMessage("No frames to label", ...describeEmptyQueue(await callSite("GET", "/v1/queue")));
  enableActions(otherTypes);
  const action = await Promise.race([waitForAction(), waitForTick().then(() => ({}))]);
  enableActions([]);
  return action;
}

function callSite(method, path) {
  return watchRequest(callApi(method, path), ({ warnings }) =>
    showMessage(
      "The site is unavailable",
      "Your saved answers are kept. Tell your operator:",
      warnings[0],
    ),
  );
}

function describeRefusal({ status }, answer) {
  if (status === 400) return "the list of classes has changed. Choose again.";
  if (answer.replace)
    return "the saved answer can no longer be changed here. Ask your operator to correct it.";
  return "the frame was already answered in another tab, or was withdrawn.";
}

async function sendAnswer({ assignment, answer }) {
  const description = `${assignment.frame_id} as “${describeAnswer(answer)}”`;
  highlightAnswer(answer);
  showSaveState("warning", `Saving ${description}…`);
  try {
    await callApi("PUT", `/v1/labels/${encodeURIComponent(assignment.assignment_id)}`, {
      body: answer,
    });
    storage.set("savedAnswer", { assignment, answer });
    storage.set("savedCount", storage.get("savedCount") + (answer.replace ? 0 : 1));
    showSaveState("good", `Saved ${description}`);
  } catch (error) {
    showSaveState("bad", `Could not save ${description}: ${describeRefusal(error, answer)}`);
  }
  storage.set("unsavedAnswer", null);
}

function saveAnswer(submission) {
  storage.set("unsavedAnswer", submission);
  pendingSave = sendAnswer(submission);
  return pendingSave;
}

async function correctLastAnswer() {
  const { assignment, answer: savedAnswer } = storage.get("savedAnswer");
  const badge = createBadge("warning", "Correcting the last answer");
  assignment.classes = storage.get("session").classes;
  const { answer } = await presentFrame(assignment, badge, ["cancel"], savedAnswer);
  if (answer) await saveAnswer({ assignment, answer: { ...answer, replace: true } });
}

async function labelNextFrame() {
  const assignment = await callSite("POST", "/v1/claims");
  const badge = createBadge("neutral", `${storage.get("savedCount") ?? 0} saved this session`);
  const otherTypes = storage.get("savedAnswer") ? ["correct"] : [];
  const { type, answer } = await (assignment
    ? presentFrame(assignment, badge, otherTypes)
    : presentEmptyQueue(otherTypes));
  if (answer) await saveAnswer({ assignment, answer });
  if (type === "correct") await correctLastAnswer();
}

if (storage.get("unsavedAnswer")) saveAnswer(storage.get("unsavedAnswer"));
const session = await startSession(["expert"], "Expert token", () => pendingSave);
showClasses(session.classes);
window.onbeforeunload = (event) => {
  if (storage.get("unsavedAnswer")) event.preventDefault();
};
// Chromium does not freeze a background tab that holds a Web Lock.
navigator.locks.request("labeling", { mode: "shared" }, () => new Promise(() => {}));

await pendingSave;
while (!storage.get("isSigningOut")) {
  try {
    await labelNextFrame();
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    showMessage("Labeling is suspended", "Tell your operator:", `${error.message}.`);
    await waitForTick();
  }
}
