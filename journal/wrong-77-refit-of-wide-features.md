# WRONG-77: a refit of wide features discarded part of the model

An independent tester of the core trained on 6,000 frames of 384 features, and uploaded 18,000 more of the same
distribution. When the refit was installed, AP fell from 0.99 to 0.85, and stayed there.

**Cause.** From 159 features on, each refit after a small fit finds another noisy subspace of 127 directions. The
weights lost their part outside it, and their labels had spent their budgets.

**Fix.** Before it is whitened, the new subspace is rotated to contain the direction of each confirmed component.
That uses only the public model.

**Cost.** The subspace is no longer principal in that many directions. A candidate's direction is not protected.

**Test.** `test_refit_of_wide_features_keeps_the_learned_directions`. Without the fix, one class falls from 0.96 to 0.84.
