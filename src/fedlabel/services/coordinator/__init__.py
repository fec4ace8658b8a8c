"""A coordinator: the round driver and its HTTP API."""
