# LEAK-34: decimal ids (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A Parquet DECIMAL id with a scale forms a second group, which survives the erasure of the first.
- **Cause.** `convert_to_texts` converts only floats to integers.
- **Fix.** None was tried. `tests/tables/test_misread_files.py` has its expected failure.
