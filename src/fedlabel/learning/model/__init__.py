"""Published artifacts: the feature encoder, the classifier and the scorer."""
