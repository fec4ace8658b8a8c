# Running the tests in parallel

## Problem

CI took 45 minutes on 32 cores. It ran the static checks, then four test processes, and then the tests with
time limits one by one. The target is 15 minutes, with no test dropped or eased.

## Where the time goes

We ran each of the 178 modules in its own process, 18 at a time, on 24 cores that other work also used.
The load average was 100 to 150, so the wall times are too long. The CPU times include all nodes.

| Module | Wall s | CPU s |
|---|---|---|
| `lifecycle/test_first_year.py` | 909 | 2,638 |
| `faults/test_runner.py` | 927 | 2,094 |
| `docs/test_commands.py` | 1,379 | 2,042 |
| `deployment/test_guide.py` | 887 | 1,109 |
| `migration/test_rolling_upgrade.py` | 656 | 972 |
| `backup/test_overlaps.py` | 535 | 779 |
| `web/test_pages.py` | 540 | 629 |
| All 178 | | 18,658 |

The limit on 32 cores is therefore about 10 minutes. The 12 etcd members of an idle cluster use 0.4 cores,
so a test that waits also costs CPU time. They preallocate 1.5 GB of disk, and 18 processes used 17 GB.

## Options

| Option | Outcome |
|---|---|
| More processes, one module each | A module of 1,379 s would be the critical path. |
| Two passes: the exclusive tests side by side, and then the rest | Not built. Every core would wait for the longest exclusive test. |
| One pass, with each exclusive test pinned to four CPUs | Failed. The default fault run used 3.5 of its 4 CPUs, its replies overran their holds, and a round took 92 s. A round is a burst on all sites at once. |
| **One pass, with four CPUs kept free for each exclusive test, which may also use all others** | Chosen. Five exclusive tests and the default fault run ran side by side on 24 shared cores. The five passed, the last after 587 s. |

The other tests are pinned, three workers to four CPUs. They start from the longest, by `tests/durations.json`.
A module above 60 s is split into its tests, except for those that share a module's fixture. Each worker
needs 3 GB of memory and 2 GB of disk, so a small machine gets fewer. The static checks run beside the tests.

## What else we found

- **No bytecode.** With `PYTHONDONTWRITEBYTECODE` set, every process compiled the source again. With cached bytecode, importing
  a server takes 3.6 CPU s instead of 5.3, and collecting the tests 12 instead of 27.
- **Sessions.** Linux's autogroup scheduler divides CPU time between sessions, and each node has its own. A module with
  15 CPU s took 103 s, which we attribute to that. Each worker now has its own session. We did not measure this alone.
  Ctrl-C then no longer reached the workers' commands, and left nodes running, so the controller forwards it.
- **pytest-xdist needs a worker's next test** before it starts one. After a long test it gets the shortest group.
- **Wrong guess:** that our hook for `-n auto` preceded that of pytest-xdist. It started 32 workers on 24 cores.
- **A race in the rolling upgrade test.** Three sites of the old release compiled their kernels at once, and a
  site's servers started 24 s late, after the test had failed. The fixture now compiles them first.

## The fault run with default holds

It has 120 simulated experts, a budget of 600, and about 13 rounds. It needs a machine that is not saturated,
because servers then hold replies 4 to 8 times as long, and a round misses its 60 s. We kept that limit.

| Conditions | Result |
|---|---|
| 4 CPUs, shared with other tests | Passed in 792 s |
| 4 CPUs, on a machine with a load average above 300 | Stopped after a round of 92 s during the faults |
| 24 saturated CPUs | Failed: a round took 83 s during the faults |
| 24 shared CPUs that were mostly not saturated | Passed in 387 s, with 1,031 CPU s |

## Not yet measured

No whole run has had 32 idle cores. One on 24 cores was stopped after 11 minutes at a load average of 350,
when two fault tests had timed out. Both passed in the run of the chosen option above. From the CPU times
and those runs we estimate 12 to 15 minutes.
