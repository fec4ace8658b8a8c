// The panels and the refresh loop that both dashboards share.

import { callApi, sleep, storage } from "./api.js";
import { createPagedPanel, createPanel, createTable, updateChildren } from "./components.js";
import { createBadge, createElement, createNotice, formatTime } from "./dom.js";
import { watchRequest } from "./outage.js";
import { startSession } from "./session.js";

const REFRESH_INTERVAL_MS = 5000;
const STATUS_TIMEOUT_MS = 4000;
const MAX_ROSTER_NAME_COUNT = 10;

export const startDashboardSession = (confirmSignOut) =>
  startSession(["operator", "observer"], "Operator or observer token", confirmSignOut);

export const createLinkBadge = (isUp) => createBadge(isUp ? "good" : "bad", isUp ? "up" : "down");

export const formatVersions = ({ software, protocol, learner }) =>
  `${software}, protocol ${protocol}, learner ${learner}`;

export const FIRST_VERSION_NOTE = "untrained, unless labels were imported first";

export const formatModelVersion = (version) =>
  version === 1 ? `1 (${FIRST_VERSION_NOTE})` : version;

export function describeSchedule(schedule) {
  if (schedule.is_paused) return "paused";
  return schedule.next_round_at ? formatTime(schedule.next_round_at) : "manual";
}

function createNodeBadge(node) {
  if (node.is_healthy === undefined) return createBadge("neutral", "unknown");
  if (node.is_full) return createBadge("bad", "full");
  if (node.is_running && !node.is_healthy) return createBadge("warning", "unhealthy");
  return createLinkBadge(node.is_healthy);
}

function renderNodes(nodes) {
  const rows = nodes
    .toSorted((first, second) => (second.is_healthy === false) - (first.is_healthy === false))
    .map((node) => [node.name, node.role, createNodeBadge(node)]);
  const panel = createPanel("Nodes", createTable(rows, ["Node", "Role", "State"]));
  panel.classList.add("live");
  return panel;
}

function renderModels(models) {
  const formatRange = ([start, end]) => (end - start > 1 ? `${start}–${end - 1}` : start);
  const rosters = models.map(({ sites, members }) =>
    sites.map((name) => (members.includes(name) ? name : `${name} (left)`)).join(", "),
  );
  const renderRoster = ({ sites, members }, title) => {
    const leftCount = sites.filter((name) => !members.includes(name)).length;
    const text = `${sites.length} sites${leftCount ? `, of which ${leftCount} left` : ""}`;
    return sites.length > MAX_ROSTER_NAME_COUNT ? createElement("span", { title }, text) : title;
  };
  const rows = models.map((model, index) => [
    formatModelVersion(model.version),
    formatTime(model.published_at),
    model.round_ranges.map(formatRange).join(", "),
    rosters[index] === rosters[index - 1] ? "the same" : renderRoster(model, rosters[index]),
  ]);
  return createTable(rows, ["Version", "Published", "Rounds", "Sites"]);
}

function createStaleNotice(snapshot) {
  const text = snapshot
    ? `Out of date: the greyed figures are from ${formatTime(snapshot.time)}.`
    : "The status is unavailable.";
  return createNotice("bad", createElement("strong", {}, text));
}

/**
 * Keep the page filled with the elements of `renderStatus(status)` and of `extraPanels`, each of
 * which has an `element` and optionally a `refresh` function.
 */
export async function runDashboard(renderStatus, extraPanels = []) {
  const main = document.querySelector("main");
  const panels = [...extraPanels, createPagedPanel("Model versions", "/v1/models", renderModels)];

  function render({ warnings, nodes }, isStale) {
    const snapshot = storage.get("snapshot");
    main.classList.toggle("stale", isStale);
    updateChildren(main, [
      ...(isStale ? [createStaleNotice(snapshot)] : []),
      ...warnings.map((warning) => createNotice("bad", warning)),
      ...(snapshot ? renderStatus(snapshot.status) : []),
      ...panels.map((panel) => panel.element),
      renderNodes(nodes),
    ]);
  }

  function showOutage({ warnings, nodes }) {
    const unprobedNodes = (storage.get("snapshot")?.status.nodes ?? [])
      .filter(({ name }) => nodes.every((node) => node.name !== name))
      .map(({ name, role }) => ({ name, role }));
    render({ warnings, nodes: [...nodes, ...unprobedNodes] }, true);
  }

  async function refresh() {
    const [status] = await Promise.all([
      callApi("GET", "/v1/status", { timeoutMs: STATUS_TIMEOUT_MS }),
      ...panels.map((panel) => panel.refresh?.()),
    ]);
    storage.set("snapshot", { status, time: new Date() });
    render(status, false);
  }

  main.append(createNotice("neutral", "Loading the status…"));
  for (;;) {
    await watchRequest(refresh(), showOutage).catch((error) => {
      const warning = `Cannot show the status: ${error.message}. Reload the page.`;
      showOutage({ warnings: [warning], nodes: [] });
    });
    await sleep(REFRESH_INTERVAL_MS);
  }
}
