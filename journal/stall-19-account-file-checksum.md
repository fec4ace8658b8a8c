# STALL-19: one damaged account file spread to the whole organization

An independent tester of the operator's tools flipped a bit in one node's `accounts.bin`. The file had no
checksum, so a copy that still decoded was merged into every other.

The file now has a SHA-256. A node logs a damaged or unreadable copy by name, ignores it, and rewrites it at the
next exchange. An earlier release's file cannot be verified, and gets its checksum at the first exchange.

Test: `tests/node/test_account_file.py`.
