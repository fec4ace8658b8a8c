# STALL-17: smaller stalls

**Found by** the developers, and recorded in [reply-holds.md](reply-holds.md), [store-recovery.md](store-recovery.md),
[alliance-rebuild.md](alliance-rebuild.md) and [file-reading.md](file-reading.md).

## Fixed: the standby repeated held requests

- **Cause.** The standby coordinator took 3 s without a new log entry for a stall, and many holds are longer.
- **Fix.** While it awaits replies, the driving coordinator rewrites a key each second, which counts as progress.
  It stops after the longest possible hold, and while a site fails, since the standby may reach that site.
- **Rejected.** Waiting for the longest hold would delay the takeover from a dead coordinator by up to 50 s.
- **Cost.** One small store write a second during a round. A coordinator that has lost its links is replaced up to
  10 s later, when they time out.
- **Test.** `test_standby_repeats_no_held_request_and_replaces_a_dead_coordinator` in `tests/site/test_reply_times.py`.

## Open

No fix was built for these.

| Stall | Why | Expected failure |
|---|---|---|
| One site's backoff lengthens every round. | No sum opens without every site, and a slow site that kept short holds would show its load. The holds for unplanned work grow only twofold, so a round takes about 3 times as long at the largest factor. | `test_overrunning_site_does_not_lengthen_later_rounds` |
| One huge Parquet list is decoded whole. | pyarrow reads whole rows, and the metadata gives only a row group's total length, in which short rows hide a long one. Among rows of the right length, [it now refuses the file](file-reading.md). | `test_huge_list_among_short_ones_is_not_decoded` |

The crash of a rebuild from a store's last disk was fixed with [LOSS-30](loss-30-rebuild-drops-last-writes.md).
