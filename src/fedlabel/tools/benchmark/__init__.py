"""`fedlabel benchmark round`: timed and verified rounds on a local cluster."""
