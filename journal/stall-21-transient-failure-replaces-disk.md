# STALL-21: a transient failure made a store member replace an intact disk

- **Found by** a run of `tests/store/test_recovery.py` on an overloaded machine.
- **Symptom.** A member whose port had been in use rejoined with a new id. Nothing was lost.
- **Cause.** Data counted as damaged after two exits and a successful probe on an empty directory. If the port
  was released just before the probe, that proved nothing.
- **Fix.** The probe runs between the two exits.
- **Cost.** One probe before the restart that follows a first exit.
- **Test.** `test_a_cause_that_ends_before_the_probe_does_not_replace_the_disk`.
