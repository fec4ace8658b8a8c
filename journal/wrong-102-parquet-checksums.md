# WRONG-102: parquet checksums (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A Parquet file with a wrong page checksum is accepted.
- **Cause.** `page_checksum_verification` is not set.
- **Fix.** None was tried. It has no test.
