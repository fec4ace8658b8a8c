# LOSS-40: second restore expires frames (open)

- **Found by** an independent tester of the operator's tools, in 2 of 2 runs with a passing control.
- **Symptom.** At a site older than `unit_lifetime_days` that has lost its workers, restoring a newer backup over an older one expires the newer frames. Restore the right backup first.
- **Cause.** `recover_files` gives the rows a sequence below `min_sequence`.
- **Fix.** None was tried. It has no test.
