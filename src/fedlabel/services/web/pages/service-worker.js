// Serves the pages' own files from a cache while their server is down, so that a reload works.
// API responses are never cached.

import { PAGE_PATHS } from "./settings.js";

const CACHE_NAME = "pages";
const NETWORK_TIMEOUT_MS = 1000;

async function fetchPageFile(path) {
  const cache = await caches.open(CACHE_NAME);
  try {
    await cache.add(new Request(path, { signal: AbortSignal.timeout(NETWORK_TIMEOUT_MS) }));
  } catch {
    // The server is unreachable, so the cache keeps the previous response.
  }
  return (await cache.match(path)) ?? fetch(path);
}

addEventListener("install", (event) => {
  skipWaiting();
  event.addRoutes?.({ condition: { urlPattern: "/v1/*" }, source: "network" });
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(PAGE_PATHS)));
});

addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && PAGE_PATHS.includes(pathname)) {
    event.respondWith(fetchPageFile(pathname));
  }
});
