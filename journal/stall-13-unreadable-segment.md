# STALL-13: one unreadable segment put a worker in a crash loop

- **Found by** an independent tester of resource limits.
- **Symptom.** The worker died about 2 s after each start, and logged no cause.
- **Cause.** The checksum was computed through a memory map, where an I/O error raises SIGBUS.
- **Fix.** `map_file` reads the file before it maps it, and reports EIO as corruption. The worker then deletes
  the segment and copies it again. Cache entries use the same function.
- **Cost.** One more pass over each file when it is opened. A sector that fails after the file was mapped
  still ends the process once, and the restarted worker repairs the file.
- **Test.** `test_an_unreadable_segment_is_kept_but_not_mapped` in `tests/worker/test_corrupt_files.py`.
