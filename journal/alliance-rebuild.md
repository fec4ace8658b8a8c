# Rebuilding the alliance store

## Problem

After the alliance store was lost or rolled back, every site refused with `diverged_log` for good
(`tests/faults/test_total_rollback.py`). A new federation would spend every unit's cap again.

## Options

| Option | Result |
|---|---|
| Back up and restore the alliance store | A backup is a rollback: one step later, the sites refuse it. Rewinding the sites would answer a step twice. |
| A coordinator with an empty store asks the sites | Needs no operator, but adds a large, variable message to the few that a site may send, and would hide a coordinator that merely points at the wrong store. |
| Replay a site's whole log | Logs are compacted, and sites that joined later lack the start. |
| **Each site exports a checkpoint file, and the coordinator resumes from the longest** | Chosen, and the only one built. No protocol message changed. |

A checkpoint is the public state, the last entries and the versions' lineages. Sites differ by at most
two entries, which the ordinary exchange delivers. The day's budget bound is part of the public state.
No site store is written, so nothing can be charged twice, and the hash chain refuses a stale rebuild.

The strongest test erases and rebuilds the store after **every** record of every site in three rounds.
The sites' records end up byte-identical to those of a run without faults.

## Wrong guesses

- **That an export may run beside live servers, since it only reads.** In 4 of the first 12 `rebuilds`
  schedules, a server still had a request of the lost coordinator and appended it after the export. The
  new coordinator wrote another entry at that index, and the log had forked. Rewriting the head's
  revision would not fence it, because the server reloads and tries again. The export now requires
  stopped servers: 0 of 25, with the same seed.
- **That versions beyond the last entry should be left out.** A site serves a version just before it
  stores the commit. Without that lineage, another site could answer with an older "latest". I found
  this by reading, not by a test.

## What remains

An entry that no site received is lost, and its step runs again from the stored messages. If it was a
commit, the coordinator shows that round as running again until it has recommitted the same weights.
A rolled-back coordinator that aborted a round could split the sites between two entries, until
[STALL-17](stall-17-abort-after-rollback.md) was fixed.
