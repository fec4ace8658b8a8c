"""What a site computes about its own models and frames. No round reads any of it."""
