// API requests that fail over between replicas, so a page outlives the server that sent it.

import { REPLICA_ORIGINS } from "./settings.js";

const REQUEST_TIMEOUT_MS = 1500;
const MAX_REQUEST_TIMEOUT_MS = 12000;
const RETRY_INTERVAL_MS = 250;

/** A definite refusal. Repeating the request would not help. */
export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** JSON values that survive a reload and end with the browser tab. */
export const storage = {
  get: (key) => JSON.parse(sessionStorage.getItem(key)),
  set: (key, value) => sessionStorage.setItem(key, JSON.stringify(value)),
};

let preferredOrigin = location.origin;

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

async function sendRequest(url, method, body, timeoutMs) {
  const response = await fetch(url, {
    method,
    headers: {
      Authorization: `Bearer ${storage.get("token")}`,
      ...(body && { "Content-Type": "application/json" }),
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.status >= 500 || response.status === 429) throw new Error(response.statusText);
  if (response.status === 204) return null;
  if (!response.ok) throw new ApiError(response.status, (await response.json()).detail);
  const isJson = response.headers.get("Content-Type").startsWith("application/json");
  return isJson ? response.json() : response.blob();
}

function reportConnection(isConnected) {
  dispatchEvent(new CustomEvent("connection", { detail: isConnected }));
}

/** Return the JSON value, Blob or null of a response. Retries until a replica answers. */
export async function callApi(method, path, body) {
  let timeoutMs = REQUEST_TIMEOUT_MS;
  for (;;) {
    const origins = new Set([preferredOrigin, location.origin, ...REPLICA_ORIGINS]);
    for (const origin of origins) {
      try {
        const result = await sendRequest(origin + path, method, body, timeoutMs);
        preferredOrigin = origin;
        reportConnection(true);
        return result;
      } catch (error) {
        if (!(error instanceof ApiError)) continue;
        reportConnection(true);
        if (error.status === 401) dispatchEvent(new Event("unauthorized"));
        throw error;
      }
    }
    reportConnection(false);
    timeoutMs = Math.min(2 * timeoutMs, MAX_REQUEST_TIMEOUT_MS);
    await sleep(RETRY_INTERVAL_MS);
  }
}
