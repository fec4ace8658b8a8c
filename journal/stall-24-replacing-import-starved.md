# STALL-24: `import --replace` starved while somebody corrected other labels

An independent tester of the core imported 50,000 labels while another operator corrected an unrelated label
every 2 s. The import got 412 until the tester stopped it after 120 s.

**Cause.** The fence of LOSS-1 compared the revision of all labels when the import took its lock, seconds after
the client had fetched it. The client then resent the file with the revision of that response, which the
transfer could outdate.

**Fix.** Each correction and replaced answer also writes a key for its assignment, even if it changes nothing.
An import is compared with the whole scope when it arrives, and afterwards only with other imports and the
keys of its own units. `Client` fetches the revision before each transfer.

**Rejected without trying.** Comparing the records' own revisions misses an acknowledged correction that
changed nothing, which a delayed import would then undo.

**Cost.** One empty store key for each corrected label. An import lists them if the scope has changed.

**Limit.** A correction of one of the file's own frames still causes a resend. So does any other import, if the
file changes a stored answer.

**Test.** `tests/web/test_write_order.py::test_an_open_import_is_refused_only_after_a_write_to_its_own_frames`
