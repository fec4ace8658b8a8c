# WRONG-102: parquet checksums

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A Parquet file with a wrong page checksum is accepted.
- **Cause.** `page_checksum_verification` is not set.
- **Fix.** It is set, and exports and image uploads now have checksums. A file without them cannot be checked.
- **Test.** `test_wrong_page_checksum_refuses_the_file`
