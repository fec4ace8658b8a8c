// The alliance dashboard: a rendering of GET /v1/status, which holds public values only.

import { createFigure, createPanel, createTable } from "./components.js";
import {
  FIRST_VERSION_NOTE,
  describeSchedule,
  runDashboard,
  startDashboardSession,
} from "./dashboard.js";
import { createBadge, createNote, formatCount, formatTime } from "./dom.js";
import { renderOutlook } from "./outlook.js";
import { createSitesRenderer } from "./sites-panel.js";

const STATE_TONES = { running: "warning", committed: "good", aborted: "bad" };

function renderFigures({ batch, budget, models, rounds, schedule, sites }) {
  const [round, model] = [rounds[0], models[0]];
  const connectedCount = sites.filter((site) => site.is_connected).length;
  const modelNote = model ? `published ${formatTime(model.published_at)}` : "none is published";
  return [
    createFigure("Round", round?.round_index ?? "–", round?.state ?? "none has started"),
    createFigure(
      "Next round",
      describeSchedule(schedule),
      `${connectedCount} of ${sites.length} sites connected`,
    ),
    createFigure(
      "Model version",
      model?.version ?? "–",
      model?.version === 1 ? FIRST_VERSION_NOTE : modelNote,
    ),
    createFigure(
      batch ? `Assigned on ${batch.budget_day}` : "Assigned",
      batch ? `≈ ${formatCount(batch.assigned_estimate)}` : "–",
      `of a daily budget of ${formatCount(budget.daily_label_budget)}`,
    ),
  ];
}

function renderRounds(rounds) {
  const rows = rounds.map((round) => [
    round.round_index,
    createBadge(STATE_TONES[round.state], round.state),
    formatTime(round.finished_at),
    round.releases_picks ? (round.is_pool_used_up ? "few or none" : "handed out") : null,
    round.model_version,
  ]);
  const table = createTable(rows, ["Round", "State", "Ended", "Frames", "Version"]);
  const last = rounds.find((round) => round.state !== "running");
  return createPanel(
    "Recent rounds",
    last?.note ? createNote(`Round ${last.round_index}: ${last.note}`) : "",
    table,
  );
}

const renderSites = createSitesRenderer();
await startDashboardSession();
await runDashboard((status) => [
  renderOutlook(status.outlook, status.batch),
  ...renderFigures(status),
  renderSites(status),
  renderRounds(status.rounds),
]);
