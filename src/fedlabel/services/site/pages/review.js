// The operator's review page: reports of unlisted defects, and corrections of any answer.

import { callApi, sleep, storage } from "./api.js";
import { createPagedPanel, createTable, showResult, updateChildren } from "./components.js";
import { createButton, createElement, createNotice, formatTime, getElement } from "./dom.js";
import { showPicture } from "./picture.js";
import { startSession } from "./session.js";

const REFRESH_INTERVAL_MS = 5000;
const SEARCH_TIMEOUT_MS = 60_000;
/** A correction waits while a round leads up to its tick. */
const CORRECTION_TIMEOUT_MS = 25_000;
const STATE_NAMES = { other_defect: "Other defect", unlabelable: "Cannot label" };

const foundAnswers = createElement("div");
const lists = [
  createPagedPanel("Other defects to review", "/v1/reviews", renderAnswers),
  createPagedPanel("All labels", "/v1/labels", renderAnswers),
];
const refreshNotice = createNotice("bad");
const unsavedCorrections = new Set();
let pictureController = new AbortController();
let detailRequest = null;
let shownId = null;
let foundIds = [];
let pendingSave = Promise.resolve();

const describeState = ({ label, state }) => label ?? STATE_NAMES[state] ?? state;

/** Resolve with null if the assignment was erased, or lost in a restore. */
async function getAssignment(assignmentId) {
  try {
    const detail = await callApi("GET", `/v1/assignments/${assignmentId}`);
    return detail.state === "erased" ? null : detail;
  } catch (error) {
    if (error.status === 404) return null;
    throw error;
  }
}

function renderAnswers(items) {
  const rows = items.map((item) => [
    item.frame_id,
    item.group_id,
    item.note ?? describeState(item),
    item.expert ?? "imported",
    createButton("Open", () => showDetail(item.assignment_id)),
  ]);
  return createTable(rows, ["Frame", "Pack", "Answer or note", "Expert", ""]);
}

function showHistory(detail) {
  const rows = [...detail.history, detail].map((answer, index) => {
    const former = detail.history[index - 1];
    const author = former
      ? `${former.replaced_by}, ${formatTime(former.replaced_at)}`
      : detail.expert;
    return [describeState(answer), answer.note, author ?? "imported", answer.first_model_version];
  });
  const table = createTable(rows, ["Answer", "Note", "By", "First version"]);
  updateChildren(getElement("history"), [table]);
}

function showClassOptions() {
  const options = storage.get("session").classes.map((name) => new Option(name, name));
  updateChildren(getElement("class"), [new Option("Choose a class", ""), ...options]);
}

function clearDetail() {
  pictureController.abort();
  shownId = null;
  for (const panel of document.querySelectorAll(".detail")) panel.hidden = true;
  for (const id of ["frame-id", "picture", "frame-facts", "history", "save-result"])
    getElement(id).replaceChildren();
}

async function refreshPage() {
  const [assignmentId, assignmentIds] = [shownId, foundIds];
  const [detail, items] = await Promise.all([
    assignmentId && getAssignment(assignmentId),
    Promise.all(assignmentIds.map(getAssignment)),
    ...lists.map((list) => list.refresh()),
  ]);
  if (assignmentId && assignmentId === shownId) {
    if (detail) showHistory(detail);
    else clearDetail();
  }
  const answers = items.filter(Boolean);
  if (assignmentIds === foundIds) updateChildren(foundAnswers, [renderAnswers(answers)]);
  showClassOptions();
}

async function saveCorrection(assignmentId) {
  const body = { label: getElement("class").value };
  const options = { body, timeoutMs: CORRECTION_TIMEOUT_MS };
  const sendCorrection = () => callApi("POST", `/v1/labels/${assignmentId}/corrections`, options);
  // Each is retried until it is answered, so an earlier one could otherwise arrive last.
  const request = (pendingSave = pendingSave.then(sendCorrection, sendCorrection));
  unsavedCorrections.add(request);
  const result = await request.finally(() => unsavedCorrections.delete(request));
  await refreshPage();
  const text = `Saved ${result.frame_id} as “${result.label}”. ${result.message}`;
  return createNotice(result.training === "full" ? "good" : "warning", text);
}

async function showDetail(assignmentId) {
  const request = (detailRequest = getAssignment(assignmentId));
  const detail = await request;
  if (request !== detailRequest) return;
  if (!detail) return clearDetail();
  pictureController.abort();
  pictureController = new AbortController();
  shownId = assignmentId;
  getElement("frame-id").textContent = detail.frame_id;
  getElement("frame-facts").textContent =
    `Pack: ${detail.group_id ?? "–"} · Captured: ${formatTime(detail.captured_at)} · ` +
    `Weight in training: ${Number(detail.weight.toPrecision(2))}`;
  showClassOptions();
  getElement("correction").reset();
  getElement("correction").onsubmit = (event) => {
    event.preventDefault();
    showResult(getElement("save-result"), "Saving…", saveCorrection(assignmentId));
  };
  getElement("save-result").replaceChildren();
  showHistory(detail);
  showPicture(getElement("picture"), detail, pictureController.signal);
  for (const panel of document.querySelectorAll(".detail")) panel.hidden = false;
  scrollTo(0, 0);
}

async function findAnswers(text) {
  const requests = [...new Set([text, text.trim() || text])].flatMap((id) =>
    ["frame_id", "group_id"].map((field) => {
      const query = new URLSearchParams({ [field]: id });
      return callApi("GET", `/v1/labels?${query}`, { timeoutMs: SEARCH_TIMEOUT_MS });
    }),
  );
  const items = (await Promise.all(requests)).flatMap((page) => page.items);
  foundIds = [...new Set(items.map((item) => item.assignment_id))];
  if (!items.length) return createNotice("neutral", `No frame or pack “${text}” has an answer.`);
  await refreshPage();
  return foundAnswers;
}

/** Resolve with false if a pending correction is refused, and the operator stays. */
async function confirmSignOut() {
  const error = (await Promise.allSettled(unsavedCorrections)).find(({ reason }) => reason)?.reason;
  return !error || confirm(`A correction was not saved: ${error.message}. Sign out anyway?`);
}

await startSession(["operator"], "Operator token", confirmSignOut);
window.onbeforeunload = (event) => {
  if (unsavedCorrections.size) event.preventDefault();
};
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  const request = findAnswers(getElement("search-text").value);
  showResult(getElement("search-result"), "Searching…", request);
};
getElement("search").parentElement.after(...lists.map((list) => list.element));
for (;;) {
  try {
    await refreshPage();
    refreshNotice.remove();
  } catch (error) {
    refreshNotice.textContent = `Cannot refresh the page: ${error.message}.`;
    document.querySelector("main").prepend(refreshNotice);
  }
  await sleep(REFRESH_INTERVAL_MS);
}
