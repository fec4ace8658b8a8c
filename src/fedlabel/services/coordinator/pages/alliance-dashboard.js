// The alliance dashboard: a rendering of GET /v1/status, which holds public values only.

import { createFigure, createPanel, createTable } from "./components.js";
import { createLinkBadge, describeSchedule, runDashboard, startDashboardSession } from "./dashboard.js";
import { createBadge, createNote, formatCount, formatTime } from "./dom.js";

const STATE_TONES = { running: "warning", committed: "good", aborted: "bad" };

function renderFigures({ budget, models, rounds, schedule, sites }) {
  const [round, model] = [rounds[0], models[0]];
  const connectedCount = sites.filter((site) => site.is_connected).length;
  return [
    createFigure("Round", round?.round_index ?? "–", round?.state ?? "none has started"),
    createFigure("Next round", describeSchedule(schedule),
      `${connectedCount} of ${sites.length} sites connected`),
    createFigure("Model version", model?.version ?? "–",
      model ? `published ${formatTime(model.published_at)}` : "none is published"),
    createFigure(budget.day ? `Assigned on ${budget.day} (UTC)` : "Assigned",
      budget.day ? `≤ ${formatCount(budget.upper_bound)}` : "–",
      `of ${formatCount(budget.daily_label_budget)}, as a noisy bound`),
  ];
}

function renderRounds(rounds) {
  const rows = rounds.map((round) => [
    round.round_index,
    createBadge(STATE_TONES[round.state], round.state),
    formatTime(round.finished_at),
    round.releases_picks ? "released" : null,
    round.model_version,
  ]);
  return createPanel("Recent rounds", createTable(rows, ["Round", "State", "Ended", "Picks", "Version"]));
}

function renderSites(sites) {
  const rows = sites.map(({ name, waiting_reason: reason, is_connected: isConnected }) => [
    name,
    reason && createBadge("warning", reason.replaceAll("_", " ")),
    createLinkBadge(isConnected),
  ]);
  return createPanel(
    "Sites",
    createTable(rows, ["Site", "Awaited reply", "Link"]),
    createNote("Only sums over all sites are opened, so there are no figures for a single site."),
  );
}

await startDashboardSession();
await runDashboard((status) => [
  ...renderFigures(status),
  renderRounds(status.rounds),
  renderSites(status.sites),
]);
