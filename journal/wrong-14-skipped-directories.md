# WRONG-14: skipped directories

Found by an independent tester of the clients. `ingest` read 1 of 4 files and exited with status 0.

**Cause.** `os.walk` ignores errors and links by default, and `is_file` is false for a dangling link.

**Fix.** Links are followed, except back to an ancestor. `ingest` names an unreadable path, uploads the others
and exits with status 1. `resume-uploads` and `predict` refuse. `lost+found` is skipped, since only root can
read it. Cost: linked directories that used to be skipped are now uploaded.

**Test.** `tests/cli/test_input_files.py::test_linked_directory_is_read_once` and
`test_dangling_link_is_an_error`.
