"""Finds defects that are not outliers, by testing the regions of a private index of the pool."""
