"""A site server: the protocol participant, the labeling queue and the HTTP API."""
