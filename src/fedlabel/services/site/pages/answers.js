// The expert's controls: answer buttons, their keys, and the note on an unlisted defect.

import { createElement, getElement } from "./dom.js";

const CLASS_KEYS = "123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ,.;";

const list = getElement("answers");
const noteForm = getElement("note-form");
let shownClasses = null;
let resolveAction = () => {};

export const describeAnswer = (answer) =>
  answer.label ?? (answer.other_defect ? "Other defect" : "Cannot label");

function showNoteForm(isVisible) {
  noteForm.hidden = !isVisible;
  list.hidden = isVisible;
  noteForm.reset();
  if (isVisible) getElement("note").focus();
}

function createAnswerButton(key, type, answer, onclick = () => resolveAction({ type, answer })) {
  const properties = {
    name: type,
    answer,
    onclick,
    ariaLabel: describeAnswer(answer),
    ariaKeyShortcuts: key,
    disabled: true,
  };
  const keyCap = createElement("kbd", {}, key.replace(/[A-Z]/, "⇧$&"));
  const words = describeAnswer(answer)
    .split(/(?<=_)/)
    .flatMap((word) => [word, createElement("wbr")]);
  return createElement("button", properties, keyCap, createElement("span", {}, ...words));
}

export function showClasses(classes) {
  if (JSON.stringify(classes) === shownClasses) return;
  shownClasses = JSON.stringify(classes);
  list.replaceChildren(
    ...classes.map((label, index) => createAnswerButton(CLASS_KEYS[index], "classify", { label })),
    createAnswerButton("?", "classify", { label: null, other_defect: true }, () =>
      showNoteForm(true),
    ),
    createAnswerButton("0", "discard", { label: null }),
  );
}

export function highlightAnswer(selected) {
  for (const { answer, classList } of list.children) {
    const isSelected =
      answer.label === selected?.label && answer.other_defect === selected.other_defect;
    classList.toggle("selected", isSelected);
  }
}

/** Enable exactly the buttons of `types`: "classify", "discard", "correct" and "cancel". */
export function enableActions(types) {
  for (const button of document.querySelectorAll("aside button[name]")) {
    button.disabled = !types.includes(button.name);
  }
  getElement("cancel").hidden = !types.includes("cancel");
  getElement("correct").hidden = types.includes("cancel");
  if (!types.includes("classify")) showNoteForm(false);
}

/** Resolve with the `type` of the next button that is pressed, and its `answer` if it has one. */
export const waitForAction = () => new Promise((resolve) => (resolveAction = resolve));

function handleKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey) return;
  if (!noteForm.hidden) {
    if (event.key === "Escape") showNoteForm(false);
    return;
  }
  // Shift alone selects the case of a letter, so Caps Lock has no effect.
  const letter = event.shiftKey ? event.key.toUpperCase() : event.key.toLowerCase();
  const key = event.key.length === 1 ? letter : event.key;
  const buttons = [...document.querySelectorAll("main:not([hidden]) button")];
  const button = buttons.find(({ ariaKeyShortcuts }) => ariaKeyShortcuts === key);
  if (button || (event.repeat && key === "Enter")) event.preventDefault();
  if (!event.repeat) button?.click();
}

function updateOverflowHint() {
  getElement("overflow-hint").hidden = list.scrollHeight <= list.clientHeight;
}

for (const type of ["correct", "cancel"]) getElement(type).onclick = () => resolveAction({ type });
getElement("close-note").onclick = (event) => showNoteForm(event.detail > 1);
// A double click on "Other defect" must not submit the form or take its focus.
noteForm.onclick = (event) => event.detail < 2;
addEventListener("mousedown", (event) => {
  if (event.detail > 1 && !noteForm.hidden && event.target.id !== "note") event.preventDefault();
});
noteForm.onsubmit = (event) => {
  event.preventDefault();
  const note = getElement("note").value.trim() || undefined;
  resolveAction({ type: "classify", answer: { label: null, other_defect: true, note } });
};
addEventListener("keydown", handleKey);
new ResizeObserver(updateOverflowHint).observe(list);
