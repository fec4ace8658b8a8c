// API requests that fail over between replicas, so a page outlives the server that sent it.

import { BASE_URL, REPLICA_ORIGINS } from "./settings.js";

const TIMEOUT_MS = 1500;
const MAX_TIMEOUT_MS = 12000;
const RETRY_INTERVAL_MS = 250;
const REVISION_HEADER = "Fedlabel-Revision";

/** A definite refusal. Repeating the request would not help. */
export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** The expert's next turn is in `turnSeconds`. With `isBlank`, the claim has taken a blank. */
export class EarlyClaimError extends ApiError {
  constructor({ status, detail, turn_seconds: turnSeconds, is_blank: isBlank }) {
    super(status, detail);
    Object.assign(this, { turnSeconds, isBlank });
  }
}

/** Several sites can share the origin of one reverse proxy, and with it `sessionStorage`. */
const KEY_PREFIX = new URL(BASE_URL).pathname.slice(1).replace(/.+/, "$&/");

/** JSON values that survive a reload and end with the browser tab. */
export const storage = {
  get: (key) => JSON.parse(sessionStorage.getItem(KEY_PREFIX + key)),
  set: (key, value) => sessionStorage.setItem(KEY_PREFIX + key, JSON.stringify(value)),
  clear() {
    const keys = Object.keys(sessionStorage).filter((key) => key.startsWith(KEY_PREFIX));
    keys.forEach((key) => sessionStorage.removeItem(key));
  },
};

/** A page that came through a reverse proxy stays on it, and the proxy fails over. */
const REPLICA_URLS = REPLICA_ORIGINS.includes(BASE_URL) ? REPLICA_ORIGINS : [];

let preferredUrl = BASE_URL;
/** A write names the last revision that the page has seen, so that it cannot apply late. */
let revision = "0";

const listBaseUrls = () => [...new Set([preferredUrl, BASE_URL, ...REPLICA_URLS])];

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** `timeoutMs` limits each gap in the response, so a large body completes on a slow network. */
async function sendRequest(url, options) {
  const { method, body, signal, timeoutMs, reportsOutage, requestId } = options;
  const controller = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), timeoutMs);
  };
  restartTimer();
  const response = await fetch(url, {
    method,
    redirect: "error", // Only a gateway redirects, and its target must not get the answer.
    headers: {
      Authorization: `Bearer ${storage.get("token")}`,
      ...(body && { "Content-Type": "application/json" }),
      ...(requestId && { "Fedlabel-Request-Id": requestId, [REVISION_HEADER]: revision }),
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.any([controller.signal, signal].filter(Boolean)),
  });
  revision = response.headers.get(REVISION_HEADER) ?? revision;
  if (response.status === 412 && response.headers.has(REVISION_HEADER)) {
    await response.text(); // An unread body would close the connection.
    return sendRequest(url, options);
  }
  if (response.status === 204) return null;
  const contentType = response.headers.get("Content-Type") ?? "";
  if (!response.ok) {
    // A gateway's own error says nothing about the token or the request.
    if (!contentType.startsWith("application/problem+json")) throw new Error(response.statusText);
    const problem = await response.json();
    if (problem.turn_seconds != null) throw new EarlyClaimError(problem);
    const isTemporary = response.status >= 500 || response.status === 429;
    if (isTemporary && !reportsOutage) throw new Error(response.statusText);
    throw new ApiError(response.status, problem.detail);
  }
  if (contentType.startsWith("application/json")) return response.json();
  const transform = (chunk, stream) => {
    restartTimer();
    stream.enqueue(chunk);
  };
  const stream = response.body.pipeThrough(new TransformStream({ transform }));
  return new Response(stream, response).formData();
}

function reportConnection(isConnected) {
  dispatchEvent(new CustomEvent("connection", { detail: isConnected }));
}

/**
 * Return the JSON value, FormData or null of a response. Retries until a replica answers. With
 * `reportsOutage`, a replica's temporary error is an answer too. Once every replica has failed,
 * `retryPath` replaces `path`, and `onRetry` receives the next timeout.
 */
export async function callApi(method, path, { timeoutMs = TIMEOUT_MS, retryPath, ...options } = {}) {
  if (method !== "GET") options.requestId ??= crypto.randomUUID();
  for (;;) {
    for (const baseUrl of listBaseUrls()) {
      try {
        const result = await sendRequest(baseUrl + path, { method, timeoutMs, ...options });
        preferredUrl = baseUrl;
        reportConnection(true);
        return result;
      } catch (error) {
        options.signal?.throwIfAborted();
        if (!(error instanceof ApiError)) continue;
        reportConnection(true);
        if (error.status === 401) dispatchEvent(new CustomEvent("unauthorized", { detail: error }));
        throw error;
      }
    }
    reportConnection(false);
    path = retryPath ?? path;
    if (timeoutMs < MAX_TIMEOUT_MS) timeoutMs *= 2;
    options.onRetry?.(timeoutMs);
    await sleep(RETRY_INTERVAL_MS);
  }
}

/** Return the first successful response of any replica, without retries. */
export const callAnyReplica = (path, timeoutMs) =>
  Promise.any(listBaseUrls().map((baseUrl) => sendRequest(baseUrl + path, { timeoutMs })));
