// The components and the refresh loop of both dashboards.

import { callApi, sleep } from "./api.js";
import { createBadge, createElement, formatTime } from "./dom.js";
import { startSession } from "./session.js";

const REFRESH_INTERVAL_MS = 5000;

export const createNote = (text) => createElement("p", { className: "muted" }, text);

export const createNotice = (tone, text) => createElement("p", { className: `notice ${tone}` }, text);

export const createHealthBadge = (isUp) => createBadge(isUp ? "good" : "bad", isUp ? "up" : "down");

export function createFigure(title, value, note) {
  const children = [createNote(title), createElement("strong", {}, value), createNote(note)];
  return createElement("section", { className: "card figure" }, ...children);
}

export function createPanel(title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("section", { className: "card panel" }, heading, ...children);
}

/** `rows` holds arrays of strings, numbers or elements. */
export function createTable(rows, headings) {
  if (rows.length === 0) return createNote("None yet.");
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tagName, {}, cell ?? "–")));
  const headingRows = headings ? [createRow("th", headings)] : [];
  return createElement("table", {}, ...headingRows, ...rows.map((cells) => createRow("td", cells)));
}

/** `nodes` holds `[name, role, isUp]` arrays. Nodes that are down come first. */
export function createNodePanel(nodes) {
  const rows = nodes
    .toSorted((first, second) => first[2] - second[2])
    .map(([name, role, isUp]) => [name, role, createHealthBadge(isUp)]);
  return createPanel("Nodes", createTable(rows, ["Node", "Role", "State"]));
}

export function createMeter(fraction) {
  const bar = createElement("div");
  bar.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("div", { className: "meter" }, bar);
}

export function describeSchedule(schedule) {
  if (schedule.is_paused) return "paused";
  return schedule.next_round_at ? formatTime(schedule.next_round_at) : "manual";
}

/** Sign in, then keep the page filled with the elements that `renderStatus(status)` returns. */
export async function runDashboard(renderStatus) {
  await startSession(["operator", "observer"], "Operator or observer token");
  let previousText = null;
  for (;;) {
    const status = await callApi("GET", "/v1/status");
    // Rendering clears the text selection, so an unchanged status is skipped.
    if (JSON.stringify(status) !== previousText) {
      document.querySelector("main").replaceChildren(...renderStatus(status));
    }
    previousText = JSON.stringify(status);
    await sleep(REFRESH_INTERVAL_MS);
  }
}
