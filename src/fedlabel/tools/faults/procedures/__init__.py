"""The operators' procedures of the manual. Each returns the site that it concerned, if any."""
