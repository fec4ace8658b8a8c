"""All that decides what leaves a site. It imports no learner and does no I/O."""
