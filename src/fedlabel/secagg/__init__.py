"""Pairwise masks for secure aggregation."""
