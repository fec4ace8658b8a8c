// What happens next, and the daily label budget, on both dashboards.

import { createPanel } from "./components.js";
import { createElement, createNote, createNotice, formatCount, localizeTimes } from "./dom.js";

export function renderOutlook({ frames, model, advice }, batch, ...extraChildren) {
  const budget =
    batch &&
    `On ${batch.budget_day} (UTC), all sites together got about ` +
      `${formatCount(batch.assigned_estimate)} frames, ` +
      `and at most ${formatCount(batch.assigned_range[1])}.` +
      (batch.is_budget_spent ? " That day's label budget is spent." : "");
  const panel = createPanel(
    "What happens next",
    ...[frames, model].map((text) => createElement("p", {}, localizeTimes(text))),
    advice ? createNotice("warning", advice) : "",
    budget ? createNote(budget) : "",
    ...extraChildren,
  );
  panel.classList.add("wide");
  return panel;
}
