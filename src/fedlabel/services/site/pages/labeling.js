// The labeling page: claim a frame, wait for an answer, save it, and repeat.
//
// Input is accepted only while a frame is on screen and no request is running, so an answer cannot
// apply to a frame that the expert has not seen. An unacknowledged answer is resent after a reload.

import { ApiError, callApi, sleep, storage } from "./api.js";
import { createBadge, createElement, formatTime, getElement } from "./dom.js";
import { createPicture } from "./picture.js";
import { startSession } from "./session.js";

const CLASS_KEYS = "123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ,.-";
const CANNOT_LABEL_KEY = "0";
const POLL_INTERVAL_MS = 2000;

const buttonsByKey = new Map([
  ["Backspace", getElement("correct")],
  ["Escape", getElement("cancel")],
]);
const buttonsByLabel = new Map();
let resolveAction = () => {};

const describeLabel = (label) => label ?? "Cannot label";

function addAnswerButton(key, label) {
  const onclick = () => resolveAction({ type: "answer", label });
  const keyCap = createElement("kbd", {}, key);
  const button = createElement("button", { onclick, disabled: true }, keyCap, describeLabel(label));
  buttonsByKey.set(key, button);
  buttonsByLabel.set(label, button);
  getElement("answers").append(button);
}

function handleKey(event) {
  const button = buttonsByKey.get(event.key);
  if (!button || event.repeat || event.ctrlKey || event.metaKey || event.altKey) return;
  event.preventDefault();
  button.click();
}

function enableActions(types) {
  for (const button of buttonsByLabel.values()) button.disabled = !types.includes("answer");
  getElement("correct").disabled = !types.includes("correct") || !storage.get("lastAnswer");
  getElement("cancel").disabled = getElement("cancel").hidden = !types.includes("cancel");
  getElement("correct").hidden = types.includes("cancel");
}

/** Resolve with the expert's next action of one of `types`, or with type "timeout". */
async function waitForAction(types, timeoutMs) {
  enableActions(types);
  const action = await new Promise((resolve) => {
    resolveAction = resolve;
    if (timeoutMs) setTimeout(resolve, timeoutMs, { type: "timeout" });
  });
  enableActions([]);
  return action;
}

function highlightLabel(selectedLabel) {
  for (const [label, button] of buttonsByLabel) {
    button.classList.toggle("selected", label === selectedLabel);
  }
}

function showSaveState(tone, textContent) {
  Object.assign(getElement("save-state"), { className: `notice ${tone}`, textContent });
}

function showSection(visibleId) {
  for (const id of ["frame", "empty-queue"]) getElement(id).hidden = id !== visibleId;
}

async function showFrame(assignment, note, selectedLabel) {
  getElement("picture").replaceChildren(...(await createPicture(assignment)));
  getElement("frame-id").textContent = assignment.frame_id;
  getElement("frame-note").replaceChildren(note);
  highlightLabel(selectedLabel);
  showSection("frame");
}

function describeForecast({ schedule, is_connected: isConnected }) {
  if (!isConnected) return "This site is cut off from the alliance. Rounds resume when it reconnects.";
  if (schedule.is_paused) return "Rounds are paused. More frames come when an operator resumes them.";
  if (!schedule.next_round_at) return "More frames come when an operator starts the next round.";
  return `The next round is due at ${formatTime(schedule.next_round_at)}.`;
}

async function showEmptyQueue() {
  const queue = await callApi("GET", "/v1/queue");
  getElement("empty-reason").textContent = {
    no_frames: "No frames have been uploaded to this site yet.",
    no_round: "No round has run yet.",
    all_claimed:
      "Rounds select the most useful frames across all sites. " +
      "Every frame selected here so far is labeled or is with another expert.",
  }[queue.empty_reason];
  getElement("empty-forecast").textContent = describeForecast(queue);
  highlightLabel(undefined);
  showSection("empty-queue");
}

async function saveAnswer(answer) {
  const { assignment, label, replace } = answer;
  const description = `${assignment.frame_id} as “${describeLabel(label)}”`;
  storage.set("pendingAnswer", answer);
  highlightLabel(label);
  showSaveState("warning", `Saving ${description}…`);
  try {
    const path = `/v1/labels/${encodeURIComponent(assignment.assignment_id)}`;
    await callApi("PUT", path, { label, replace });
    storage.set("lastAnswer", answer);
    storage.set("savedCount", storage.get("savedCount") + (replace ? 0 : 1));
    showSaveState("good", `Saved ${description}`);
  } catch (error) {
    showSaveState("bad", `Not saved: ${error.message}`);
  }
  storage.set("pendingAnswer", null);
}

async function correctLastAnswer() {
  const { assignment, label: savedLabel } = storage.get("lastAnswer");
  await showFrame(assignment, createBadge("warning", "Correcting the last answer"), savedLabel);
  const { type, label } = await waitForAction(["answer", "cancel"]);
  if (type === "answer") await saveAnswer({ assignment, label, replace: true });
}

async function labelNextFrame() {
  const assignment = await callApi("POST", "/v1/claims");
  const progress = createBadge("neutral", `${storage.get("savedCount") ?? 0} saved this session`);
  await (assignment ? showFrame(assignment, progress) : showEmptyQueue());
  const { type, label } = await (assignment
    ? waitForAction(["answer", "correct"])
    : waitForAction(["correct"], POLL_INTERVAL_MS));
  if (type === "answer") await saveAnswer({ assignment, label, replace: false });
  if (type === "correct") await correctLastAnswer();
}

const session = await startSession(["expert"], "Expert token");
session.classes.forEach((label, index) => addAnswerButton(CLASS_KEYS[index], label));
addAnswerButton(CANNOT_LABEL_KEY, null);
for (const type of ["correct", "cancel"]) getElement(type).onclick = () => resolveAction({ type });
addEventListener("keydown", handleKey);
addEventListener("beforeunload", (event) => {
  if (storage.get("pendingAnswer")) event.preventDefault();
});

if (storage.get("pendingAnswer")) await saveAnswer(storage.get("pendingAnswer"));
for (;;) {
  try {
    await labelNextFrame();
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    showSaveState("bad", `Cannot load the next frame: ${error.message}`);
    await sleep(POLL_INTERVAL_MS);
  }
}
