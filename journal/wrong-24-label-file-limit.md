# WRONG-24: a label file of 195 MiB was refused as over 256 MiB

- **Found by** an independent tester of the clients.
- **Symptom.** 45,000 rows of 768 features with three decimals were refused.
- **Cause.** The limit counted decoded bytes, which exceed the text of a short number.
- **Fix.** A chunk of a CSV file counts at most the bytes of its text.
- **Cost.** A file at the limit can take more memory than its size, if its numbers are short.
- **Tests.** `test_a_labeled_file_of_short_numbers_may_reach_the_byte_limit`.
