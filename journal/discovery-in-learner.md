# The index in the default learner
