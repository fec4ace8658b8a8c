# Dashboards that stay true during a fault

## Stale data

With two store members dead, every node stayed green, because the page retried forever and kept its
last rendering. No server can answer `/v1/status` then: even the token check reads the store.

| Option | Outcome |
|---|---|
| Accept the last cached tokens for the status | Not built. A replica's cache can be arbitrarily old, so a revoked token would work again. |
| Only grey the figures | Names no cause. |
| Grey them, and ask a public `/health/nodes` | Chosen. It shows node names and states to anyone who reaches the port, and nothing that depends on data. |

Without a quorum, the surviving member fails `/health` too. A second probe, of `/version`, tells
"unhealthy" from "down", so the warning names only the members to restart.

## A round that stayed pending

Each server of a site without a store answers "unavailable" after 5 s. The link alternated between
them and never returned, so the driver's reason stayed "pending". The link now remembers each
server's last status. Heartbeats carry failures to the sites. They omit "pending", and never reflect
a queue.

## The budget

The card showed the noisy upper bound: 943 when 31 frames were assigned. The first replacement was
the range of the Kalman filter that paces the budget. It showed 90 to 175 on a cluster whose pools
had been empty in all rounds but the last, which planned 42 picks. The filter trusts the plans.

`experiments/pages/budget_ranges.py` compares each range with the true count after every count, in
one run of each generated scenario. Cells give the hits and the median width.

| Range | 40,000 units, 9 sites, 4 days | 300 units, 3 sites, 2 days |
|---|---|---|
| 0 to the upper bound | 20 of 20, 932 | 56 of 56, 444 |
| Filter, ±2σ | 17 of 20, 96 | 23 of 56, 75 |
| **Last count less its mean noise, ±2σ** | 19 of 20, 213 | 55 of 56, 235 |

The estimate is still the filter's, clamped to that range. It can fall when a new count corrects it.

## The report's baseline

| Option | Outcome |
|---|---|
| The prevalence of each class | That is a random classifier, not random sampling, and would flatter any run. |
| Logistic regression on pooled random labels, as in the quality benchmark | Needs scikit-learn at run time, and mixes the effect of selection with that of the learner. |
| The same scenario again, in process, with `--strategy random` | Chosen. Only the strategy differs, and a user can reproduce it. It costs a second run. |

Labels saved are counted at the lower of the two final APs, on evaluated versions, so nothing is
extrapolated. A loss is stated in the same way as a gain.

## What happens next

The dashboards showed the batch's deadline and "next test", and the empty queue had its own forecast in
JavaScript. Neither said when experts get work. The time of a first upload was 10 hours late, because the
page did not know that the first round admits everything.

One function now writes the sentences for both dashboards, `status` and the empty queue. It asks the
planner's own `compute_pick_limits` about each coming round, so calendars, budget and late batches need no
second implementation. `tests/web/test_outlook.py` compares every forecast of three days with what the
rounds then did.

The first version was exact in only 98 of 123 rounds. After a release that left capacity unused, it promised
frames for the next round, 12 times in a row, while the learner was waiting for labels. Unused capacity now
moves the forecast to the next model, with "possibly some earlier".
