"""Noise, contribution bounds and privacy accounting."""
