"""Estimates of the quality of a model on a pool, from labels that are no uniform sample."""
