// Tells the expert why the queue is empty, and when that can change.

import { formatTime } from "./dom.js";

const REASONS = {
  no_frames: "No frames have been uploaded to this site yet.",
  no_round: "No round has finished yet.",
  no_experts:
    "The federation file declares no experts for this site, so rounds select no frames here.",
  not_admitted: "This site's uploads have not entered the pool yet.",
  budget_spent: "The alliance's label budget for today is spent.",
  batch_late: "The next batch waits until every site has finished the current one.",
  all_claimed: "Every frame selected at this site is labeled or is with another expert.",
};

function describeForecast(queue) {
  const { schedule } = queue;
  const stalledSites = Object.keys(queue.stalled_sites);
  if (!queue.is_connected)
    return "This site is cut off from the alliance. Rounds resume when it reconnects.";
  if (stalledSites.length) {
    return `The round is waiting for ${stalledSites.join(", ")}. No frames come until that fault is repaired.`;
  }
  if (["no_frames", "no_experts"].includes(queue.empty_reason))
    return "Your operator can change that.";
  if (schedule.is_paused)
    return "Rounds are paused. No frames come until an operator resumes them.";
  if (queue.empty_until) return `No frames come before ${formatTime(queue.empty_until)}.`;
  if (!schedule.next_round_at)
    return "More frames can come when an operator starts the next round.";
  const round = `The round at ${formatTime(schedule.next_round_at)} may add frames.`;
  if (!(queue.next_batch_at > schedule.next_round_at)) return round;
  return `The next batch opens at ${formatTime(queue.next_batch_at)} at the earliest. ${round}`;
}

export const describeEmptyQueue = (queue) => [REASONS[queue.empty_reason], describeForecast(queue)];
