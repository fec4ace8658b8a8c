// Serves the pages' own files from a cache while their server is down, so that a reload works.
// API responses are never cached.

import { BASE_URL, PAGE_PATHS } from "./settings.js";

const CACHE_NAME = "pages";
const NETWORK_TIMEOUT_MS = 1000;
const PAGE_URLS = PAGE_PATHS.map((path) => BASE_URL + path);

/** A gateway's redirect or refusal reaches the browser, so that the user can sign in there. */
async function fetchPageFile(request, url) {
  const cache = await caches.open(CACHE_NAME);
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), NETWORK_TIMEOUT_MS);
  try {
    const response = await fetch(request, { signal: controller.signal });
    if (response.ok && !response.redirected) await cache.put(url, response.clone());
    if (response.status < 500) return response;
  } catch {
    // The server is unreachable, so the cache keeps the previous response.
  } finally {
    clearTimeout(timer); // An abort would also end a body that the page has yet to read.
  }
  return (await cache.match(url, { ignoreVary: true })) ?? fetch(request);
}

addEventListener("install", (event) => {
  skipWaiting();
  event.addRoutes?.({ condition: { urlPattern: "v1/*" }, source: "network" });
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(PAGE_URLS)));
});

addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (event.request.method === "GET" && PAGE_URLS.includes(origin + pathname)) {
    event.respondWith(fetchPageFile(event.request, origin + pathname));
  }
});
