# LOSS-16: Frames can repeat after an undetected rollback

Found by a review of the documented exceptions. A rollback that no watermark survives, or an incomplete
`resume-uploads`, can send a frame to a second expert. A rebuild can lose a commit, one store member
once served old data after a rollback, and midnight and upgrades drop reserved picks.

**Watermarks: fixed.** They were written without `fsync`, so a power loss could undo 30 s of them. They are now
synced before they are acknowledged. The median of 300 writes rose from 0.13 to 0.19 ms to 0.7 to 2.4 ms, in three
alternating runs on a loaded machine, and a claim waits for one such write. The test is
`tests/worker/test_corrupt_files.py::test_watermark_is_synced_before_it_is_acknowledged`.

**A rollback of every disk: no fix is possible.** Unless a round has run since, the site is in a state that it
also has after a power loss, when it must go on labeling without contact to anyone.

**The rest is open,** and no fix was tried. Only midnight has an expected-failure test:
`tests/backup/test_known_issues.py::test_picks_that_were_reserved_before_midnight_are_released`.
