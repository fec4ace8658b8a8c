// The site's estimates of recall and false alarms, and average precision by model version.

import { callApi } from "./api.js";
import { createPanel, createTable, showResult } from "./components.js";
import { createButton, createElement, createNote, formatCount, formatTime } from "./dom.js";

const SERIES = [
  { field: "test_average_precision", name: "Shared model, on the test file", style: "shared" },
  {
    field: "local_test_average_precision",
    name: "Own labels alone, on the test file",
    style: "local",
  },
];
const COMPARISON_TIMEOUT_MS = 120_000;
const PLOT = { left: 34, right: 470, top: 8, bottom: 148 };

function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createChart(series, firstVersion, lastVersion) {
  const { left, right, top, bottom } = PLOT;
  const scaleX = (version) =>
    left + ((right - left) * (version - firstVersion)) / (lastVersion - firstVersion || 1);
  const scaleY = (precision) => bottom - (bottom - top) * precision;
  const axes = [
    ...[0, 0.5, 1].flatMap((precision) => [
      createSvgElement("path", { class: "grid", d: `M${left} ${scaleY(precision)}H${right}` }),
      createSvgElement("text", { x: left / 2, y: scaleY(precision) + 4 }, precision),
    ]),
    ...[firstVersion, lastVersion].map((version) =>
      createSvgElement("text", { x: scaleX(version), y: bottom + 18 }, `v${version}`),
    ),
  ];
  const lines = series.map(({ style, points }) => {
    const coordinates = points.map(([version, precision]) => [scaleX(version), scaleY(precision)]);
    const [cx, cy] = coordinates.at(-1);
    const line = createSvgElement("polyline", { points: coordinates.join(" ") });
    return createSvgElement(
      "g",
      { class: `series ${style}` },
      line,
      createSvgElement("circle", { cx, cy, r: 3 }),
    );
  });
  const attributes = {
    class: "chart",
    viewBox: "0 0 500 172",
    role: "img",
    "aria-label": "Quality by version",
  };
  return createSvgElement("svg", attributes, ...axes, ...lines);
}

const formatFigure = (value) =>
  value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 2 : 0 });

function formatInterval({ lower, estimate, upper }) {
  const range = `${formatFigure(lower)} to ${formatFigure(upper)}`;
  return estimate === null ? `? (${range})` : `${formatFigure(estimate)} (${range})`;
}

export function formatThresholds({ threshold, class_thresholds: exceptions }) {
  const texts = Object.entries(exceptions).map(([name, value]) => `${name}: ${value}`);
  return texts.length ? `${threshold} (${texts.join(", ")})` : `${threshold}`;
}

function createFigureTable({ shared, alone }) {
  const models = alone ? [shared, alone] : [shared];
  const createRow = (name, select) => [
    name,
    ...models.flatMap((model) =>
      [select(model).found_per_1000, select(model).recall].map(formatInterval),
    ),
  ];
  const falseAlarms = models.flatMap((model) => [formatInterval(model.false_alarms_per_1000), ""]);
  const rows = [
    ...shared.classes.map(({ name }, index) => createRow(name, (model) => model.classes[index])),
    createRow("Any defect", (model) => model),
    ["False alarms", ...falseAlarms],
  ];
  const headings = ["Class", "Alarms in 1,000 packs", "Recall", "Alone: alarms", "Alone: recall"];
  return createTable(rows, headings.slice(0, rows[0].length));
}

function describeEvidence(estimate) {
  const share = estimate.undrawable_share;
  return (
    `${formatFigure(estimate.shared.alarms_per_1000)} alarms in 1,000 packs at the threshold ` +
    `${formatThresholds(estimate)}. From the labels of ${formatCount(estimate.label_count)} of ` +
    `${formatCount(estimate.pack_count)} packs, with 90% intervals; ? is too little evidence. ` +
    (estimate.alone ? "Alone is a model of only this site's labels, with as many alarms. " : "") +
    (share === null ? "" : `${Math.round(100 * share)}% of the pool had no chance in the last draw.`)
  );
}

const listEstimateElements = (estimate) => [
  ...(estimate.shared ? [createNote(describeEvidence(estimate)), createFigureTable(estimate)] : []),
  ...estimate.notes.map((text) => createNote(text)),
];

export function renderEstimate(estimate, { approved_version: approvedVersion }) {
  const { version } = estimate;
  const panel = createPanel(
    `Estimates for version ${version}${version === approvedVersion ? " (approved)" : ""}`,
    ...listEstimateElements(estimate),
  );
  panel.classList.add("wide");
  return panel;
}

async function loadComparison() {
  const options = { timeoutMs: COMPARISON_TIMEOUT_MS, reportsOutage: true };
  const estimate = await callApi("GET", "/v1/quality/estimate", options);
  const heading = createNote(`Version ${estimate.version}, at ${formatTime(new Date())}.`);
  return createElement("div", {}, heading, ...listEstimateElements(estimate));
}

export function createComparisonPanel() {
  const body = createElement("div", {}, createNote("What this site's labels alone would give."));
  const button = createButton("Compare", () => showResult(body, "Fitting…", loadComparison()));
  const element = createPanel("With and without the alliance", button, body);
  element.classList.add("wide");
  return { element };
}

export function renderQuality({ versions, drift, notes, test_row_count: testRowCount }) {
  const series = SERIES.map((item) => ({
    ...item,
    points: versions
      .map((row) => [row.version, row[item.field]])
      .filter(([, value]) => value !== null),
  })).filter(({ points }) => points.length);
  const legendRows = series.map(({ name, style, points }) => {
    const [version, precision] = points.at(-1);
    return [
      createElement("span", { className: `series ${style}` }, name),
      `${precision.toFixed(2)} at v${version}`,
    ];
  });
  return createPanel(
    "Model quality at this site",
    createNote("Average precision on the test file. These figures never leave this site."),
    series.length
      ? createChart(series, versions[0].version, versions.at(-1).version)
      : createNote("Not measured. Without a test file, see the estimates below."),
    ...notes.map((text) => createNote(text)),
    createTable([
      ...legendRows,
      ["Rows in the test file", formatCount(testRowCount)],
      [
        "Feature drift",
        drift && `${drift.distance.toFixed(2)}, largest in feature ${drift.feature_index}`,
      ],
    ]),
  );
}
