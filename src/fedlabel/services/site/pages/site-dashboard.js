// The site dashboard: a rendering of GET /v1/status.

import { confirmSignOut, showCancellationDialog } from "./cancellation.js";
import {
  createFigure,
  createMeter,
  createPagedPanel,
  createPanel,
  createTable,
} from "./components.js";
import {
  createLinkBadge,
  describeSchedule,
  formatModelVersion,
  formatVersions,
  runDashboard,
  startDashboardSession,
} from "./dashboard.js";
import {
  createButton,
  createElement,
  createNote,
  createNotice,
  formatCount,
  formatTime,
  getElement,
} from "./dom.js";
import { renderOutlook } from "./outlook.js";
import { createDefectPanel, createSimilarPanel } from "./pack-lists.js";
import { createComparisonPanel, renderEstimate, renderQuality } from "./quality.js";

function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(byteCount || 1) / 3), 4);
  const unit = ["bytes", "kB", "MB", "GB", "TB"][exponent];
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${unit}`;
}

const formatPercent = (fraction) => `${Math.floor(100 * fraction)}%`;

function renderReviewNotices({ review_count: count }) {
  const text = `Answers of “other defect” that wait for an operator's review: ${formatCount(count)}. `;
  const link = createElement("a", { href: "review", hidden: !isOperator }, "Review them");
  return count ? [createNotice("warning", text, link)] : [];
}

function renderFigures({ labeling, pool, privacy, protocol }) {
  return [
    createFigure(
      "Slots left",
      formatCount(protocol.slot_count),
      `${formatCount(protocol.today_slot_count)} can be taken today. ` +
        `Open frames: ${formatCount(labeling.claimed_count)}`,
    ),
    createFigure(
      "Labels",
      formatCount(labeling.labeled_count),
      `${formatCount(labeling.unpublished_count)} not yet in a model`,
    ),
    createFigure(
      "Frames in the pool",
      formatCount(pool.frame_count),
      protocol.has_coverage === false
        ? "none selected yet"
        : `${formatPercent(protocol.coverage)} of shards in the last scan`,
    ),
    createFigure(
      "Privacy spend",
      `ε ${privacy.is_provisional ? "≤" : "="} ${privacy.epsilon_spent.toFixed(2)}`,
      `of ${privacy.epsilon_cap} at δ = ${privacy.delta.toExponential()}`,
    ),
  ];
}

function describeBackup(backup) {
  if (!backup) return "none";
  const units = [["days", 86400], ["h", 3600], ["min", 60]];
  const [unit, seconds] = units.find(([, size]) => backup.age_seconds >= 2 * size) ?? ["s", 1];
  const age = `${Math.floor(backup.age_seconds / seconds)} ${unit}`;
  return backup.is_continuous ? `${age}, continuous` : age;
}

function renderPool({ backup, pool, schedule, uploads }) {
  return createPanel(
    "Ingestion",
    createTable([
      ["Uploaded files", formatCount(uploads.file_count)],
      ["Last upload", formatTime(uploads.last_upload_at)],
      [
        "New uploads enter the pool",
        schedule.next_admission_at ? formatTime(schedule.next_admission_at) : "in the next round",
      ],
      ["Accepted rows", formatCount(uploads.accepted_count)],
      ["Duplicate rows", formatCount(uploads.duplicate_count)],
      ["Rejected rows", formatCount(uploads.rejected_count)],
      ["Size of one replica", formatBytes(pool.byte_count)],
      ["Shards", formatCount(pool.shard_count)],
      ["Under-replicated shards", formatCount(pool.under_replicated_shard_count)],
      ["Unavailable shards", formatCount(pool.unavailable_shard_count)],
      ["Age of the backup", describeBackup(backup)],
    ]),
  );
}

function renderRounds({ labeling, protocol, quality, schedule, coordinator_links: links }) {
  return createPanel(
    "Rounds",
    createTable([
      [protocol.is_round_open ? "Running round" : "Last round", protocol.round_index],
      ["Next round", describeSchedule(schedule)],
      ["Latest model version", formatModelVersion(protocol.model_version)],
      ["Approved for production", quality.approved_version ?? "none"],
      ["Software", formatVersions(protocol.versions)],
      ["Frames closed without a label", formatCount(labeling.discarded_count)],
      ...Object.entries(links).map(([url, isUp]) => [`Link to ${url}`, createLinkBadge(isUp)]),
    ]),
  );
}

function renderPrivacy(privacy) {
  const rows = Object.values(privacy.spend_by_purpose).map((spend) => [
    spend.title,
    createMeter(spend.rho_spent / spend.rho_cap),
    `${spend.rho_spent.toFixed(4)} of ${spend.rho_cap.toFixed(4)}`,
  ]);
  return createPanel(
    "Privacy spend by purpose",
    createTable(rows, ["Purpose", "Share of its cap", "ρ (zCDP)"]),
    createTable([["Units with an exhausted budget", formatCount(privacy.exhausted_unit_count)]]),
    createNote(
      "Each bar is the largest spend of any one unit. Every unit has its own cap, so a full bar " +
        "does not stop rounds. These figures never leave this site.",
    ),
  );
}

function renderClaims(claims) {
  const rows = claims.map((claim) => [claim.expert, claim.frame_id, formatTime(claim.claimed_at)]);
  return createTable(rows, ["Expert", "Frame", "Since"]);
}

const renderStatus = (status) => [
  ...renderReviewNotices(status.labeling),
  renderOutlook(
    status.outlook,
    status.protocol.batch,
    createButton("Cancel unanswered frames…", showCancellationDialog, {
      hidden: !(isOperator && status.protocol.batch),
    }),
  ),
  ...renderFigures(status),
  renderRounds(status),
  renderQuality(status.quality),
  renderPool(status),
  renderPrivacy(status.privacy),
  ...status.quality.estimates.map((item) => renderEstimate(item, status.quality)),
];

const isOperator = (await startDashboardSession(confirmSignOut)).role === "operator";
getElement("review-link").hidden = !isOperator;
const operatorPanels = [
  createComparisonPanel(),
  createDefectPanel(),
  createSimilarPanel(),
  createPagedPanel("Open frames", "/v1/claims", renderClaims),
];
await runDashboard(renderStatus, isOperator ? operatorPanels : []);
