// Tells the expert why the queue is empty, and when that can change.

import { formatTime } from "./dom.js";

const REASONS = {
  no_frames: "No frames have been uploaded to this site yet.",
  no_round: "No round has run yet.",
  all_claimed: "Every frame selected at this site is labeled or is with another expert.",
};

function describeForecast(queue) {
  const { schedule } = queue;
  const stalledSites = Object.keys(queue.stalled_sites);
  if (!queue.is_connected) return "This site is cut off from the alliance. Rounds resume when it reconnects.";
  if (stalledSites.length) {
    return `The round is waiting for ${stalledSites.join(", ")}. No frames come until that fault is repaired.`;
  }
  if (schedule.is_paused) return "Rounds are paused. More frames can come when an operator resumes them.";
  if (!schedule.next_round_at) return "More frames can come when an operator starts the next round.";
  return `The next round is due at ${formatTime(schedule.next_round_at)}.`;
}

export const describeEmptyQueue = (queue) => [REASONS[queue.empty_reason], describeForecast(queue)];
