"""The model, the learner, strategies and pacing, as pure functions."""
