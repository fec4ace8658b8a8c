# WRONG-51: the labeling page gave a wrong cause for a refused class

- **Found by** the developer who fixed LOSS-11.
- **Symptom.** A leaving site refused a label of a new class, and the page said that the frame was already answered.
- **Cause.** The page had one text for every status 409.
- **Fix.** It shows the server's message for a conflict that does not name the assignment.
- **Cost.** None.
- **Test.** `test_refusal_of_a_class_shows_its_cause`, in Chromium with a stubbed response.
