// The operator's review page: reports of unlisted defects, and corrections of any answer.

import { callApi, storage } from "./api.js";
import { createPagedPanel, createTable, showResult } from "./components.js";
import { createButton, createNotice, formatTime, getElement } from "./dom.js";
import { showPicture } from "./picture.js";
import { startSession } from "./session.js";

const SEARCH_TIMEOUT_MS = 60_000;
const STATE_NAMES = { other_defect: "Other defect", unlabelable: "Cannot label" };

const lists = [
  createPagedPanel("Other defects to review", "/v1/reviews", renderAnswers),
  createPagedPanel("All labels", "/v1/labels", renderAnswers),
];
let detailController = new AbortController();

const describeState = ({ label, state }) => label ?? STATE_NAMES[state] ?? state;

const refreshLists = () => Promise.all(lists.map((list) => list.refresh()));

function renderAnswers(items) {
  const rows = items.map((item) => [
    item.frame_id,
    item.note ?? describeState(item),
    item.expert ?? "imported",
    createButton("Open", () => showDetail(item.assignment_id)),
  ]);
  return createTable(rows, ["Frame", "Answer or note", "Expert", ""]);
}

function showHistory(detail) {
  const rows = [...detail.history, detail].map((answer, index) => {
    const former = detail.history[index - 1];
    const author = former
      ? `${former.replaced_by}, ${formatTime(former.replaced_at)}`
      : detail.expert;
    return [describeState(answer), answer.note, author ?? "imported", answer.first_model_version];
  });
  getElement("history").replaceChildren(
    createTable(rows, ["Answer", "Note", "By", "First version"]),
  );
}

async function saveCorrection(assignmentId, signal) {
  const body = { label: getElement("class").value };
  const result = await callApi("POST", `/v1/labels/${assignmentId}/corrections`, { body });
  if (!signal.aborted) showHistory(result);
  refreshLists();
  const text = `Saved ${result.frame_id} as “${result.label}”. ${result.message}`;
  return createNotice(result.training === "full" ? "good" : "warning", text);
}

async function showDetail(assignmentId) {
  detailController.abort();
  detailController = new AbortController();
  const { signal } = detailController;
  const detail = await callApi("GET", `/v1/assignments/${assignmentId}`);
  if (signal.aborted) return;
  getElement("frame-id").textContent = detail.frame_id;
  getElement("frame-facts").textContent =
    `Group: ${detail.group_id ?? "–"} · Captured: ${formatTime(detail.captured_at)}`;
  const options = storage.get("session").classes.map((name) => new Option(name, name));
  getElement("class").replaceChildren(new Option("Choose a class", ""), ...options);
  getElement("correction").onsubmit = (event) => {
    event.preventDefault();
    showResult(getElement("save-result"), "Saving…", saveCorrection(assignmentId, signal));
  };
  getElement("save-result").replaceChildren();
  showHistory(detail);
  showPicture(getElement("picture"), detail, signal);
  for (const panel of document.querySelectorAll(".detail")) panel.hidden = false;
  scrollTo(0, 0);
}

async function findAnswers(query) {
  const { items } = await callApi("GET", `/v1/labels?${query}`, { timeoutMs: SEARCH_TIMEOUT_MS });
  return renderAnswers(items);
}

await startSession(["operator"], "Operator token");
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  const query = new URLSearchParams({
    [getElement("search-field").value]: getElement("search-text").value,
  });
  showResult(getElement("search-result"), "Searching…", findAnswers(query));
};
getElement("search").parentElement.after(...lists.map((list) => list.element));
await refreshLists();
