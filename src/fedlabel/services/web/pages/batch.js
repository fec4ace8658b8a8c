// The public state of the batch and of the daily budget, on both dashboards.

import { createPanel, createTable } from "./components.js";
import { createBadge, createNote, formatCount, formatTime } from "./dom.js";

export const formatVersions = ({ software, protocol, learner }) =>
  `${software}, protocol ${protocol}, learner ${learner}`;

export const formatAssignedRange = (batch) => batch.assigned_range.map(formatCount).join(" to ");

export function renderBatch(batch, ...extraChildren) {
  if (!batch) return createPanel("Batch", createNote("The first round opens a batch."));
  const formatTestTime = (time) => (time ? formatTime(time) : "the next manual round");
  const rows = [
    [
      "State",
      batch.is_late
        ? createBadge("warning", "waiting for a site's queue")
        : createBadge("good", "open"),
    ],
    ["Opened", `${formatTime(batch.opened_at)}, in round ${batch.first_round_index}`],
    ["Deadline", batch.deadline ? formatTime(batch.deadline) : "none"],
    ["Next test of all queues", formatTestTime(batch.next_test_at)],
    ["Planned picks at all sites", `≈ ${formatCount(batch.pick_estimate)}`],
    [
      `Assigned at all sites on ${batch.budget_day} (UTC)`,
      `≈ ${formatCount(batch.assigned_estimate)} (${formatAssignedRange(batch)})`,
    ],
    ["That day's budget", batch.is_budget_spent ? "spent" : "not spent"],
  ];
  const note =
    "The next model is published when a test finds every site's queue finished. " +
    "A test does not show which site is unfinished.";
  return createPanel("Batch", createTable(rows), createNote(note), ...extraChildren);
}
