// Decides whether the page may take a turn, and shows the countdown until the next one.
//
// The times of turns must not depend on what the slots hold (docs/privacy.md). So each turn needs
// exactly one input after the previous one: a frame its answer, and a blank "Continue". A page that
// the expert has left then takes one more turn at most, whichever of the two that is.

import { sleep } from "./api.js";
import { getElement } from "./dom.js";

/** How long an input permits a turn that is delayed, by an outage or in a background tab. */
const PRESENCE_TIMEOUT_MS = 5 * 60_000;

const button = getElement("continue");
let presenceDeadline = -Infinity;
let notifyPresenceChange = () => {};

const isConfirmed = () => Date.now() < presenceDeadline;

export const isPresent = () => isConfirmed() && !document.hidden;

export function confirmPresence() {
  presenceDeadline = Date.now() + PRESENCE_TIMEOUT_MS;
  button.hidden = true;
  notifyPresenceChange();
}

/** Take no further turn until the next call of `confirmPresence`. */
export const requireConfirmation = () => (presenceDeadline = -Infinity);

export const offerConfirmation = (isOffered) => (button.hidden = !isOffered || isConfirmed());

export const waitForPresenceChange = () =>
  new Promise((resolve) => (notifyPresenceChange = resolve));

/** Resolve after `durationSeconds`, which do not count against the presence timeout. */
export async function showCountdown(durationSeconds, signal) {
  const element = getElement("countdown");
  const endTime = performance.now() + 1000 * durationSeconds;
  element.hidden = false;
  for (let remainingMs; (remainingMs = endTime - performance.now()) > 0; ) {
    element.textContent = `Next turn in ${Math.ceil(remainingMs / 1000)} s`;
    await sleep(Math.ceil(remainingMs % 1000) || 1000);
    signal.throwIfAborted();
  }
  if (presenceDeadline > -Infinity) confirmPresence();
}

button.onclick = confirmPresence;
addEventListener("keydown", ({ key, repeat, target }) => {
  const isControl = target.closest("a, button:enabled, form");
  if (key === "Enter" && !repeat && !isControl && !button.hidden) confirmPresence();
});
document.addEventListener("visibilitychange", () => notifyPresenceChange());
