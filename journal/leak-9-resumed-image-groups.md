# LEAK-9: resumed image groups

Found by an independent tester of recovery. After `resume-uploads pack-2/*.png`, the pack entered a second
version with a new budget.

**Cause.** Images in the common directory of the arguments have no group, but `ingest` had been given its
parent.

**Fix.** Each image retires both units that it may have had: its directory, and itself. No other cost.

**Test.** `tests/cli/test_input_files.py::test_resumed_images_retire_their_directory_and_themselves`.
