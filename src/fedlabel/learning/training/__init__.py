"""Learners: pure functions that turn opened private sums into a model."""
