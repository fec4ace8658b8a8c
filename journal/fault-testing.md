# Checking the promises from recorded histories

## Problem

The five promises concern what clients see while nodes fail. A version field or a ledger can claim
anything, so the checker had to recompute. It was written separately from the protocol, site,
coordinator and worker code, from the promises and the documentation.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Partitions without root | A TCP proxy on every port | Firewall rules and network namespaces need privileges that many CI runners lack. |
| Who opened a connection? | Ask the kernel for the socket's owner | One proxy for each pair of nodes: etcd members share one URL for each peer. |
| A full disk without root | `RLIMIT_FSIZE` of 0 on the live process | A small file system needs a mount. The cost: nodes see `EFBIG`, not `ENOSPC`. |
| Unknown outcomes | Clients retry until they get an answer, and one operation spans the retries | A linearizability search. Every operation is idempotent or monotonic, so sorting suffices. |
| When is a label due? | In the version of any round later than one seen running after the acknowledgement | The client's own start request as the bound: a delayed duplicate can start the round earlier. |
| Replay of charges | Counters from the records and the plans alone, which the site audit now shares (`audit/charges.py`) | The audit's first replay needed the site's private key and took its label rows from the site's ledger. |

## What it found

| Finding | How | Outcome |
|---|---|---|
| A site whose three store disks were all rolled back refused rounds, but handed out its old queue again (P2). | `tests/faults/test_total_rollback.py` | The site now stops labeling until it is restored. |
| After a rollback of the whole alliance store, sites returned the older version as the latest (P4). | The same | They now answer 503. |
| 22 of 29,246 labels were missing from their due version (P1). | Recomputed sums | Of the 9 that I inspected, the first learner predicted all to within 1e-7, so their gradient rounded to zero. The check stayed. The next learner adds a non-zero vector for every label. |
| Nodes could not bind their ports on a machine whose ephemeral range starts at 16384. | Several clusters at once | The port allocator reads the range. |

## Mistakes in the harness

- **Four stalls that were not the product's.** Rounds stopped for 60 s, and stores that no fault had
  touched reported `no quorum`. I blamed the machine's load, then the etcd client's hedging, then
  slow disks. But all four happened while one node was partitioned, and one repeated with its seed.
  The proxies called psutil for each new connection, which parsed 42,000 sockets in 0.48 s, longer
  than the election timeout. Elections opened more connections. With one netlink lookup instead,
  the two seeds that I repeated passed the fault that had stalled, under unchanged limits.
- **Most faults hit idle rounds.** With a 48 s day and a budget that lasted 16 rounds, about 100
  rounds ran each day, so most had no selection. The budget now lasts 32 rounds and the day 72 s,
  and the report counts the rounds with picks.
- **Two deliberate bugs had to be replaced.** Claims without compare-and-swap made the server loop
  forever and hung the runner, which now gives every request a timeout. A cached confirmation of the
  latest version caused no violation, because the fix for the second finding above masks it.

## Can the checks fail?

Each bug of `tests/faults/bugs/` alone, on real processes, with 3 faults and 24 simulated experts:

| Bug | Violations |
|---|---|
| One label is charged and marked as published, but left out of the sum | P1: 43 |
| Some claims come from a cache that is not keyed by expert | P2: 17, and 4 refused saves |
| A repeated step gets other bytes | P3: 96, and P1: 5 where such a sum was opened |
| Each server caches its model response | P4: 13 |
| Claims require the coordinator | P5: 1 |

`tests/faults/test_checker.py` alters a correct run in 18 more ways. As a control for the power loss
test, one cluster ran with `fsync` disabled in the Python nodes. It came back with 322 empty segment
files, and its run failed because the shards never regained their replicas. The unmodified cluster
that I inspected lost only logs, caches and the harness's clock files.

## The campaign

The code kept changing, and 1,000 faults cost about 9 core-hours, so the total spans several commits.

| Commit | Faults without a violation |
|---|---|
| `ba0b7f1` | 104 |
| `2634b8f` | 59 |
| `74ecf50` | 555 |
| `282a194` | 220 |
| `b1bb296` | 180, and the 10,000 schedules |
| `69fff82` | 59, of which 35 on nine sites |

A further run of every kind (35 faults) at `225d2d8` also had no violation.

The power losses ran at `a857bda`. Not counted: three runs with the first learner (the P1 finding),
the four harness stalls, runs that I stopped to fix or speed up the harness or to free the machine,
and these two:

- A worker exited cleanly in the middle of a run. At that second, another job on the shared machine
  sent SIGTERM to a stale pid, very likely by then one of the worker's threads. Nodes now log the
  signal that stops them. The same seed then passed.
- On 8 cores at a load average of 60 to 90, a round of over 30 steps advanced steadily but took 61 s
  with one coordinator frozen, against the limit of 60 s. I resumed that run and checked its history:
  the overrun was its only violation. The deadline bounds scoring, not a whole round.

## Repeat at `d0b4af6`

After the last change to the protocol, three runs shared the VM at load averages of 50 to 150, and none
found a violation: every fault kind once (seed 901; 35 faults, 146 rounds, 8,812 labels), 10,000
schedules, and three worker kills at 1,004 nodes. The last needs about 10 minutes under that load; an
earlier attempt had a limit of 200 s.

## A second reading of the checker

Restores, evictions and rebuilds had each added exemptions to the checks, so I reread every change
since `5407f3f` against the promises and the manual.

| Change | Finding | Outcome |
|---|---|---|
| A restored label could report a version that was one too high, or one that lacked it | It hid a wrong answer. | Removed, after [a fix](backup-and-restore.md#exact-versions). A reported version must be exact. |
| Labels saved between a backup and its restore are not checked | The documented loss. | Kept. |
| A site may lack entries that it skipped by a restore or an eviction | Every opened sum still needs its stored message. | Kept. |
| Weights were compared only at the sites of a version's roster | A joining site now stores the latest version too. | Compared at every site that has them. |
| With rebuilds, the reader ignores a version that no site has | Sound for clients of sites. But it also ignored an answer without any version, which would hide a rebuild that lost all of them. | That answer is recorded as version 0. |
| No client ever recorded a save with an unknown outcome | A correction in flight at a power loss would have been a false violation. | It is recorded before it is sent, and counts only until the next acknowledgement. |
| The attribution control got an extra feature, and still passed only about 90% of 12-trial seed sets | The attack on masked sums is unchanged, but 12 trials detect little. | 24 trials, and the control's lower bound must exceed 0.65 instead of 0.5. It scored 24 of 24 on two seed sets. |
| Four refused reservations end a day, instead of three | A product constant and no test limit. The replay still charges every refusal. | Kept. |

Reading also found three product bugs that no workload could reach, because schedules bypass the HTTP
layer and the watermarks, and runs on real processes have no restores or roster changes:

- A claim or a label that was repeated on the other replica wrote nothing, so no watermark covered
  it, and after a rollback a second expert got the frame. Rewriting the record was the first fix, but
  for a label that would move it past the round's cutoff and make it replaceable again. A repeat now
  commits only a comparison, which writes the watermark's key.
- A joining or restored site answered 503 for the latest model until the next version, which can be
  a day later. Exporting the adopted learner would be wrong after an aborted round, so the public
  state now keeps the published lineage, and the published value of each array that changed since.
- Training in every round of the first day was allowed whenever each site had somebody on duty. With
  1 and 30 experts in opposite shifts, one site then has 94% of the capacity for 12 hours. It now
  needs nearly constant staffing.

## The second campaign

No run stalled or found a violation. All had 120 simulated experts.

| Commit | Machine | Faults on real processes | Schedules |
|---|---|---|---|
| `6e26cd0` to `4c5a5af`, during the fixes above | 8 cores | 47, and 25 with plain HTTPS clients | 1,275 |
| `48d288b` | 32-core VM, 30 minutes, seeds from 1799393807 | 1,020 | 10,000 |
| `3f223ea`, which changed the first day's training | 8 cores | 35 (every kind) | 290 |
| `60000ab`, the last change to the source | 8 cores | 37 (every kind), and 25 with plain HTTPS clients | 400 |

Three power losses on the VM at `60000ab` lost none of 1,181 labels and 106 uploads. The first campaign
had six on each of two clusters, with 8,531 labels and 781 uploads.

Two of the VM's six clusters ran only overlaps, which count as three faults each. Without them, 1,000
faults would not have fit in the time.

A random `kill-store` hits a site's leader only once in six. So `experiments/black_box/` kills every
node of one site in turn, twice. Its longest claim or save was 0.82 s for a store member and 0.27 s for
any other role. It shares no code with the product, and reads no store. Six alterations of its record,
at least one against each promise, were all reported.

One kill of a site server missed the 2 s target: a claim or save took 2.9 s (seed 70805). The 8 cores had
a load average near 30, and a round took 17 s. I had not kept that history, so the cause is not proven.
The same seed at a load average of 13 gave 0.26 s, and 19 such kills on the VM at most 1.1 s.
