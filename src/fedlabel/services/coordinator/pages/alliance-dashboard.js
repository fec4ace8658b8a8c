// The alliance dashboard: a rendering of GET /v1/status, which holds public values only.

import {
  createFigure,
  createHealthBadge,
  createNodePanel,
  createNote,
  createNotice,
  createPanel,
  createTable,
  describeSchedule,
  runDashboard,
} from "./dashboard.js";
import { createBadge, formatCount, formatTime } from "./dom.js";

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
    createHealthBadge(isConnected),
  ]);
  return createPanel(
    "Sites",
    createTable(rows, ["Site", "Awaited reply", "Link"]),
    createNote("Only sums over all sites are opened, so there are no figures for a single site."),
  );
}

function renderModels(models) {
  const formatRange = ([start, end]) => (end - start > 1 ? `${start}–${end - 1}` : start);
  const rosters = models.map(({ sites, members }) =>
    sites.map((name) => (members.includes(name) ? name : `${name} (left)`)).join(", "),
  );
  const rows = models.map((model, index) => [
    model.version,
    formatTime(model.published_at),
    model.round_ranges.map(formatRange).join(", "),
    rosters[index] === rosters[index - 1] ? "the same" : rosters[index],
  ]);
  return createPanel("Model lineage", createTable(rows, ["Version", "Published", "Rounds", "Sites"]));
}

await runDashboard((status) => [
  ...status.warnings.map((warning) => createNotice("bad", warning)),
  ...renderFigures(status),
  renderRounds(status.rounds),
  renderSites(status.sites),
  renderModels(status.models),
  createNodePanel(status.nodes.map((node) => [node.name, node.role, node.is_healthy])),
]);
