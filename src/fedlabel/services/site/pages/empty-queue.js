// Tells the expert why the queue is empty, and when that can change.

import { localizeTimes } from "./dom.js";

const REASONS = {
  no_frames: "No frames have been uploaded to this site yet. Your operator can upload them.",
  no_round: "The first frames have not been selected yet.",
  no_experts: "This site has declared no experts, so it gets no frames. Tell your operator.",
  not_admitted: "This site's uploads have not entered the pool yet.",
  budget_spent: "The alliance's label budget for today is spent.",
  batch_late: "Not every site has finished its frames.",
  all_claimed: "Every frame selected at this site is labeled or is with another expert.",
};

export function describeEmptyQueue(queue) {
  const { empty_reason: reason, empty_until: until, outlook, stalled_sites: stalls } = queue;
  const isHalted = !queue.is_connected || queue.schedule.is_paused || Object.keys(stalls).length;
  let forecast = [isHalted && outlook.advice, outlook.frames];
  if (reason === "not_admitted" && until) forecast = [`They enter at ${until}.`];
  if (reason === "no_experts") forecast = [];
  return [REASONS[reason], localizeTimes(forecast.filter(Boolean).join(" "))];
}
