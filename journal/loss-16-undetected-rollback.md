# LOSS-16: Frames can repeat after an undetected rollback

Found by a review of the documented exceptions. A rollback that no watermark survives, or an incomplete
`resume-uploads`, can send a frame to a second expert. A rebuild can lose a commit, one store member
once served old data after a rollback, and midnight and upgrades drop reserved picks.

**Cause.** For the tested part, watermarks are written without `fsync`.

**Fix.** Open, and no fix was tried. The other parts have no expected-failure test.

**Test.** `tests/backup/test_known_issues.py::test_watermark_is_synced_before_it_is_acknowledged`
