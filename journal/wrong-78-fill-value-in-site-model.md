# WRONG-78: one frame of fill values kept the site model from learning

An independent tester of the clients uploaded one frame whose features were 9.97e36. In the site model, the AP of a class
that the shared model lacked fell from 0.99 to 0.01.

**Cause.** The site model standardized by the mean and deviation of its sample, so all other frames became one point.
The local model of the quality figures did the same.

**Fix.** In those moments, a value over 1,000 interdecile ranges from its feature's median counts as the median.

**Cost and limit.** One more pass over the sample. A fill value in over 10% of a feature's values is taken for data.

**Test.** `test_one_frame_of_fill_values_does_not_affect_the_local_models`.
