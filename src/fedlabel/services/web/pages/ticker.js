// A worker that paces polling. Browsers slow the timers of a background tab to one a minute, but
// not those of its workers.

const POLL_INTERVAL_MS = 2000;

setInterval(() => postMessage(null), POLL_INTERVAL_MS);
