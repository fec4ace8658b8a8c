# WRONG-100: replaced file (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A retried upload of a file that was replaced meanwhile can store a truncated value.
- **Cause.** The size is read once, and the path is opened for each attempt.
- **Fix.** None was tried. It has no test.
