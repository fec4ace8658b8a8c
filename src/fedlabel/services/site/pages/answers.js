// The expert's controls: answer buttons, their keys, and the note on an unlisted defect.
//
// An input takes effect at once or is refused. A refusal also refuses the keys that follow it until
// the expert pauses, because they were typed for a state that the page is not in.
// See journal/labeling-page.md.

import { createElement, getElement } from "./dom.js";

const CLASS_KEYS = "123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ,.;";
/** These keys never change what another key means, so they need no refusal. */
const NEUTRAL_KEYS = ["+", "-", " ", "Escape"];
/** The default double-click interval of desktop systems. */
const DOUBLE_PRESS_MS = 500;
const DOUBLE_PRESS_PIXELS = 40;
const REFUSAL_PAUSE_MS = 1000;
const REFUSAL_DISPLAY_MS = 10_000;
const ANSWER_TYPES = ["classify", "discard"];
const ALL_TYPES = [...ANSWER_TYPES, "open-note", "save-note", "correct", "cancel"];

const list = getElement("answers");
const noteForm = getElement("note-form");
const note = getElement("note");
const refusal = getElement("refusal");
let shownClasses = null;
let handleAction = () => {};
let enabledTypes = [];
let hold = { types: [] };
let refusalTimer;
let lastClick = { time: -Infinity };

export const describeAnswer = (answer) =>
  answer.label ?? (answer.other_defect ? "Other defect" : "Cannot label");

/** `handler(type, answer)` is called for each accepted button. */
export const setActionHandler = (handler) => (handleAction = handler);

function updateButtons() {
  for (const button of document.querySelectorAll("aside button[name]")) {
    button.disabled = !enabledTypes.includes(button.name) || hold.types.includes(button.name);
  }
  getElement("cancel").hidden = !enabledTypes.includes("cancel");
  getElement("correct").hidden = enabledTypes.includes("cancel");
}

/** Enable exactly the buttons of `types`, a subset of `ALL_TYPES`. */
export function enableActions(types) {
  enabledTypes = types;
  if (!types.includes("open-note") && !noteForm.hidden) {
    resetNote();
    refuseInput("The note was not saved, because there is no frame for it.");
  }
  updateButtons();
}

/** Replace the current hold by one that disables the buttons of `types` for `durationMs`. */
function holdActions(types, durationMs) {
  clearTimeout(hold.timer);
  hold = { types, timer: types.length && setTimeout(() => holdActions([]), durationMs) };
  updateButtons();
}

function refuseInput(reason) {
  if (hold.types !== ALL_TYPES) refusal.textContent = `${reason} Pause, and check the frame.`;
  clearTimeout(refusalTimer);
  refusalTimer = setTimeout(() => (refusal.textContent = ""), REFUSAL_DISPLAY_MS);
  holdActions(ALL_TYPES, REFUSAL_PAUSE_MS);
}

function performAction(type, answer) {
  refusal.textContent = "";
  holdActions(type === "correct" ? [] : ANSWER_TYPES, DOUBLE_PRESS_MS);
  resetNote();
  handleAction(type, answer);
}

function showNoteForm(isVisible) {
  noteForm.hidden = !isVisible;
  list.hidden = isVisible;
  if (isVisible) note.focus();
}

export function resetNote(text = "") {
  note.value = text;
  showNoteForm(false);
}

function createAnswerButton(key, type, answer, onclick = () => performAction(type, answer)) {
  const ariaLabel = describeAnswer(answer);
  const keyCap = createElement("kbd", {}, key.replace(/[A-Z]/, "⇧$&"));
  const words = ariaLabel.split(/(?<=_)/).flatMap((word) => [word, createElement("wbr")]);
  const properties = { name: type, answer, onclick, ariaLabel, ariaKeyShortcuts: key };
  return createElement("button", properties, keyCap, createElement("span", {}, ...words));
}

export function showClasses(classes) {
  if (JSON.stringify(classes) === shownClasses) return;
  shownClasses = JSON.stringify(classes);
  const otherDefect = { label: null, other_defect: true };
  list.replaceChildren(
    ...classes.map((label, index) => createAnswerButton(CLASS_KEYS[index], "classify", { label })),
    createAnswerButton("?", "open-note", otherDefect, () => showNoteForm(true)),
    createAnswerButton("0", "discard", { label: null }),
  );
  updateButtons();
}

export function highlightAnswer(selected) {
  for (const { answer, classList } of list.children) {
    const isSelected =
      answer.label === selected?.label && answer.other_defect === selected.other_defect;
    classList.toggle("selected", isSelected);
  }
}

function handleKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || list.closest("main").hidden) return;
  if (!noteForm.hidden) {
    if (event.key === "Escape") showNoteForm(false);
    return;
  }
  if (event.repeat && event.key === "Enter") event.preventDefault();
  // Shift alone selects the case of a letter, so Caps Lock has no effect.
  const letter = event.shiftKey ? event.key.toUpperCase() : event.key.toLowerCase();
  const key = event.key.length === 1 ? letter : event.key;
  const buttons = [...document.querySelectorAll("main button")];
  const button = buttons.find(({ ariaKeyShortcuts }) => ariaKeyShortcuts === key);
  // Delete is a common mistake for Backspace.
  if (!button && event.key.length > 1 && key !== "Delete") return;
  if (button) event.preventDefault();
  if (event.repeat) return;
  if (button && !button.disabled) {
    button.click();
    if (ANSWER_TYPES.includes(button.name)) hold.answerKey = key;
  } else if (key === hold.answerKey) {
    holdActions(ANSWER_TYPES, DOUBLE_PRESS_MS);
  } else if (hold.types === ALL_TYPES || !NEUTRAL_KEYS.includes(key)) {
    refuseInput(`The key “${key}” and those right after it were ignored.`);
  }
}

/** The second press of a double click or tap would hit whatever the first has put in its place. */
function ignoreSecondPress(event) {
  if (!event.detail) return; // A key has caused the click.
  const { x, y, timeStamp: time } = event; // A busy main thread delays the handler.
  const isNear = Math.hypot(x - lastClick.x, y - lastClick.y) < DOUBLE_PRESS_PIXELS;
  if (isNear && time - lastClick.time < DOUBLE_PRESS_MS) {
    event.preventDefault();
    event.stopPropagation();
  } else if (event.type === "click" && event.target.closest("aside button")) {
    lastClick = { x, y, time };
  }
}

function updateOverflowHint() {
  getElement("overflow-hint").hidden = list.scrollHeight <= list.clientHeight;
}

for (const type of ["correct", "cancel"]) getElement(type).onclick = () => performAction(type);
getElement("close-note").onclick = () => showNoteForm(false);
noteForm.onsubmit = (event) => {
  event.preventDefault();
  const text = note.value.trim() || undefined;
  performAction("save-note", { label: null, other_defect: true, note: text });
};
for (const type of ["mousedown", "click"]) addEventListener(type, ignoreSecondPress, true);
addEventListener("keydown", handleKey);
new ResizeObserver(updateOverflowHint).observe(list);
