# LEAK-34: decimal ids

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A Parquet DECIMAL id with a scale forms a second group, which survives the erasure of the first.
- **Cause.** `convert_to_texts` converts only floats to integers.
- **Fix.** A decimal becomes its integer. A fraction refuses the file, as in a float column.
- **Cost.** Groups that an earlier release stored as `17.0000000000` keep that id, and must be erased by it.
- **Test.** `test_decimal_id_equals_its_integer`
