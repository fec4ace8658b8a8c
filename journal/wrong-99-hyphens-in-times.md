# WRONG-99: hyphens in times (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A time with hyphens, such as `2026-12-14 18-17`, is stored hours wrong.
- **Cause.** dateutil reads `-17` as an offset.
- **Fix.** None was tried. `tests/tables/test_misread_files.py` has its expected failure.
