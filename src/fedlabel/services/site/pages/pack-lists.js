// The dashboard's searches of the pool, and the requests to label their results.

import { callApi } from "./api.js";
import { createPanel, createTable, showResult } from "./components.js";
import {
  createBadge,
  createButton,
  createElement,
  createNote,
  createNotice,
  formatCount,
  formatTime,
} from "./dom.js";
import { formatThresholds } from "./quality.js";

const SCAN_OPTIONS = { timeoutMs: 90_000, reportsOutage: true };

const formatLabel = (item) => item.label ?? item.state?.replace("_", " ");

async function requestLabel({ group_id, frame_id }) {
  const body = { items: [{ group_id, frame_id }] };
  const [{ reason }] = (await callApi("POST", "/v1/queue/requests", { ...SCAN_OPTIONS, body })).items;
  return reason ? createNotice("bad", `Refused: ${reason}.`) : createBadge("good", "requested");
}

function createLabelCell(item) {
  if (item.state) return formatLabel(item);
  const cell = createElement("div");
  cell.append(createButton("Request label", () => showResult(cell, "Saving…", requestLabel(item))));
  return cell;
}

async function loadDefects() {
  const result = await callApi("GET", "/v1/defects?top=100", SCAN_OPTIONS);
  const { items, suspect_count: suspectCount } = result;
  const isAlarm = (item) => item.prediction === item.likeliest_defect;
  const alarmCount = items.filter(isAlarm).length;
  const rows = items.map((item) => [
    item.group_id,
    item.frame_id,
    item.likeliest_defect,
    createBadge(isAlarm(item) ? "bad" : "neutral", item.probability.toPrecision(2)),
    formatLabel(item),
  ]);
  const total = `${result.has_more_suspects ? "at least " : ""}${formatCount(suspectCount)}`;
  const summary =
    `Showing ${alarmCount} of ${total} suspected packs` +
    `${items.length > alarmCount ? ", and then the next likeliest in grey" : ""}. ` +
    `Version ${result.model_version} scored them at ${formatTime(new Date())}, ` +
    `and its alarm threshold is ${formatThresholds(result)}.`;
  return createElement(
    "div",
    {},
    ...result.warnings.map((text) => createNotice("warning", text)),
    createNote(summary),
    createTable(rows, ["Pack", "Frame", "Likeliest defect", "Any defect", "Label"]),
  );
}

export function createDefectPanel() {
  const body = createElement(
    "div",
    {},
    createNote("The packs in this site's pool that the model suspects most."),
  );
  const button = createButton("Scan the pool", () => showResult(body, "Scanning…", loadDefects()));
  const element = createPanel("Suspected packs", button, body);
  element.classList.add("wide");
  return { element };
}

async function loadSimilar(groupId) {
  const path = `/v1/defects/similar?${new URLSearchParams({ group_id: groupId })}`;
  const result = await callApi("GET", path, SCAN_OPTIONS);
  const rows = result.items.map((item) => [
    item.group_id,
    item.frame_id,
    item.distance.toPrecision(3),
    createLabelCell(item),
  ]);
  return createElement(
    "div",
    {},
    ...result.warnings.map((text) => createNotice("warning", text)),
    createNote(`The nearest packs to this pack's least typical frame, ${result.example_frame_id}.`),
    createTable(rows, ["Pack", "Frame", "Distance", "Label"]),
  );
}

export function createSimilarPanel() {
  const body = createElement("div");
  const input = createElement("input", { id: "example-id", required: true });
  const onsubmit = (event) => {
    event.preventDefault();
    showResult(body, "Searching…", loadSimilar(input.value));
  };
  const label = createElement("label", { htmlFor: input.id }, "Pack id");
  const button = createElement("button", {}, "Search");
  const form = createElement("form", { className: "row", onsubmit }, label, input, button);
  const element = createPanel("Similar packs", form, body);
  element.classList.add("wide");
  return { element };
}
