# WRONG-100: replaced file

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A retried upload of a file that was replaced meanwhile can store a truncated value.
- **Cause.** The size is read once, and the path is opened for each attempt.
- **Fix.** After each chunk is read, the open file must still have its first version, or the upload fails.
- **Test.** `test_retry_sends_no_part_of_a_changed_file`.
