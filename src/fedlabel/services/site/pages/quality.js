// The site's quality trend: average precision by model version.

import { createPanel, createTable } from "./components.js";
import { createElement, createNote, formatCount } from "./dom.js";

const SERIES = [
  { field: "average_precision", name: "Shared model, on recent labels", style: "recent" },
  { field: "unseen_average_precision", name: "Shared model, on unseen labels", style: "shared" },
  { field: "local_average_precision", name: "Own labels alone, on unseen labels", style: "local" },
  { field: "test_average_precision", name: "Shared model, on the test file", style: "shared test" },
  {
    field: "local_test_average_precision",
    name: "Own labels alone, on the test file",
    style: "local test",
  },
];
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
    createNote("Average precision over the defect classes. These figures never leave this site."),
    series.length
      ? createChart(series, versions[0].version, versions.at(-1).version)
      : createNote("Not measured yet."),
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
