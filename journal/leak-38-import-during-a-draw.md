# LEAK-38: an import showed the noisy counts of an aborted draw

An import skipped the units of a pending draw. Which fillers those are follows from noisy counts, for which no unit pays if the draw is aborted.
An operator's request was refused for the same units.

| Option | Verdict |
|---|---|
| Every abort discards the draw's units | Each retried draw would lose its picks, and spend their budgets. |
| Only an abort after an import does | Exact and always available, but it needs a new record in the site's log, which replicas, snapshots, restores and both audits must follow. Not built. |
| Refuse only a file that has such a unit | The time of the whole import then depends on the counts, which is a larger signal. |
| Skip every row that the pool holds | It does not depend on the counts, but reports success for a file that was mostly not imported. |
| **Wait up to 10 s for the commit or the abort, and then give 503** | It depends only on the public fact that a draw is pending. |

A request now ignores a pending draw. The next draw omits its unit if that has been drawn since, as it did for a request that arrived during the draw.

**The price** is what had kept this open: a site that loses its coordinator between its draw and the end of that round refuses imports until it has reconnected.
That window is about a second for each batch. A review found it wider than I had thought: if one site fails in the draw step, all the others refuse
imports, also of new frames, until it returns or the round is aborted. The `outages` schedules aim at it, and their operator retried such an import until the schedule's timeout, without running the round that
would have ended the wait. That operator now gives up once the round has ended, and the checker expects exactly the rows that an earlier attempt has stored.
