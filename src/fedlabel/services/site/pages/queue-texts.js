// Tells the expert how much is left, or why the queue is empty and when to come back.

import { formatCount, localizeTimes } from "./dom.js";

const REASONS = {
  no_frames: "No frames have been uploaded to this site yet. Your operator can upload them.",
  no_round: "The first frames have not been selected yet.",
  no_experts: "This site has declared no experts, so it gets no frames. Tell your operator.",
  not_admitted: "This site's uploads have not entered the pool yet.",
  budget_spent: "The alliance's label budget for today is spent.",
  allowance_spent: "Your site has taken its share of today's label budget.",
  batch_late: "Your site has finished, and another site has not yet.",
  all_claimed: "Your site has taken all of its frames.",
};

/** For the whole team. With blanks it counts turns, and does not tell how many have a frame. */
export function describeRemainingSlots(queue) {
  const { slot_count: slotCount, today_slot_count: todayCount, has_blanks: hasBlanks } = queue;
  if (!slotCount) return "";
  const noun = `${hasBlanks ? "turn" : "frame"}${todayCount === 1 ? "" : "s"}`;
  const later = slotCount > todayCount ? `, ${formatCount(slotCount - todayCount)} later` : "";
  const period = hasBlanks && !later ? "for now" : "today";
  return `${formatCount(todayCount)} ${noun} left ${period}${later}`;
}

export function describeEmptyQueue(queue) {
  const { empty_reason: reason, empty_until: until, outlook, stalled_sites: stalls } = queue;
  const isHalted = !queue.is_connected || queue.schedule.is_paused || Object.keys(stalls).length;
  let forecast = [isHalted && outlook.advice, outlook.frames];
  if (reason === "not_admitted" && until) forecast = [`They enter at ${until}.`];
  if (reason === "allowance_spent") forecast = [`The rest can be labeled from ${until}.`];
  if (reason === "no_experts") forecast = [];
  return [
    `${REASONS[reason]} You can close this page.`,
    localizeTimes(forecast.filter(Boolean).join(" ")),
  ];
}
