# Source size

## The problem

`git ls-files src | xargs cat | wc -l` gave 44,999 lines at release 0.2.0 and 48,283 during the work on
0.3.0. The source should not grow. This pass aimed at 2,400 fewer lines, without losing a documented
feature, a guard, a migration, a docstring or a test. **It gained 296.**

## Method

A search for unused symbols had found almost nothing, so a model read about two thirds of the source:
`cli`, `tools`, `services/web`, `services/worker`, the pages' scripts, `operations` except backups, `storage` except
the scan and its kernels, and most of the site server. It did not read `learning`, most of `core`, or
the coordinator's driver and links. Scripts listed repeated runs of four lines, optional parameters
that no caller sets, fields that nothing reads, and options that no page mentions.

## What each step gained

| Step | Lines |
|---|--:|
| Commands build their settings from an option table, and share option types | −97 |
| Subclasses replace the in-process alliance's wrapper hooks; one Parquet encoder replaces four | −78 |
| One HTTPS runner replaces three; the site's endpoint groups share a constructor | −59 |
| The fork server and the fault proxies share their line protocol; migration uses the common retry loop | −32 |
| A worker's replica creates its own storage; one type describes a service in both credential files | −27 |
| Two bug fixes, and one range expansion instead of two | −3 |

To check the first step, the name, type and default of every option of every command were listed before
and after it. The only difference is the undocumented alias `--window`, which was removed.

## Wrong guesses

- **The tools were expected to hold several harnesses for one job.** They already share
  `InProcessAlliance` and `LocalCluster`, and the audits use the simulation's experts. Their frame
  generators differ for a reason: the benchmark's must make hundreds of millions of frames, the
  simulation's must be hard to learn, and the audits' must be identical in paired worlds. The fault
  workload's experts record a history and misbehave on purpose.
- **Local clusters were expected to repeat deployments.** Both already use `Organization` and `Topology`.
- **Option tables were expected to halve the commands with many options.** An option with a long help
  text takes five lines in a table, against seven as a decorator.
- **The estimate after reading was 1,000 to 1,300 lines.** A shared helper costs 10 to 25 lines with its
  imports and docstring, and most duplicates had only two to four copies of about that size.

## Options that were rejected

The sizes are estimates from the files' line counts, except those of the last two rows, which were counted.

| Option | Lines | Why not |
|---|--:|---|
| Remove `faults simulate` | 730 | Only it injects a fault at every write and send. |
| Remove the label archive | 650 | etcd's memory would grow with the labels. |
| Remove the migration from 0.1.0 | 520 | Its stores and backups must still open. |
| Remove the timing and membership audits | 330 | They measure documented privacy limits. |
| Merge the charge replays of the audit and of the fault checker | 100 | One starts from a snapshot's balances, and the other must trust no balance across restores. |
| Import modules instead of long lists of names | At most 827 | It saves lines, but no logic. |
| Ignore trailing commas when formatting | 26 | The same. |

So the growth since 0.2.0 is in features, and only removing features would undo it.

## Bugs that the reading found

- A Parquet timestamp outside the years 1 to 9999, as when milliseconds are stored as seconds, made
  `labels export` fail with status 500. Claims had their own guard against it. The guard is now in the
  conversion that all endpoints share.
- A failed atomic write left its temporary file. The copy of the accounts is retried every five seconds,
  so a full disk would have collected one file for each attempt.
