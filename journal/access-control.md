# Tokens, endpoint declarations and the pages

## One declaration for each endpoint

A route that is added without a role check, or an OpenAPI document that drifts from the code, fails
silently. So one decorator names the method, path and roles, and the handler's annotations give the
types. Routing, validation, authorization and OpenAPI derive from it. FastAPI does the same, but
would have put a second HTTP stack and a second validation library into each server beside aiohttp
and msgspec. The test's access table is written separately, and fails if an endpoint is not in it.

## Revocation

| Option | Store reads for each request | A revoked token works |
|---|---|---|
| Read the account on every request | 1 | never |
| Cache for a second | about 0 | for a second after `remove` has returned |
| Signed tokens | 0 | until they expire |
| **Cache for a second, and let `remove` wait that second** | about 0 | never after `remove` has returned |

Only the last was built. The cache's age counts from the start of its read. An unknown token forces
a read, so a new token works at once at every replica. Such reads are shared and rate limited.

A first version kept using an expired cache while the store was down, so that an operator could
still see the status. The status needs the store anyway, so this only weakened revocation, and it
was removed.

## A page that outlives its server

A load balancer would hide a dead server, but a site need not have one. So the page knows all
replicas, and they allow each other's origins through CORS. That does not cover a reload, which
goes to the dead origin. A service worker therefore keeps the page's static files. Browsers refuse
service workers under a certificate exception, which is why the manual asks for the authority to be
imported.

Claiming the next frame ahead of time would hide the save's latency. It was rejected: a frame goes
to one expert only, so each closed tab would hold two frames instead of one. The page is fast enough
without it; see [docs/latency.md](../docs/latency.md).

## What the checks found

- The browser test found an uncaught exception when a token was revoked during a poll. The same
  path would have stopped the page on any other refused claim. It now shows the error and retries.
- Screenshots showed a frame id broken over three lines on a phone, a unit count under the heading
  of a ρ column, "≤ 0" before the first round, and a prompt to press a key on an empty queue.
- The credential matrix found nothing. Schemathesis found no server error or schema violation in
  4,230 requests (`FEDLABEL_FUZZ_EXAMPLE_COUNT=200`). An earlier long run was partly void: the fuzzer
  read the account list and revoked its own token, which the test's last assertion caught. The two
  endpoints that return account names take no input, and are now left out.
