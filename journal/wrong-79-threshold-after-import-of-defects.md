# WRONG-79: an import of missed defects turned nearly all normal frames into alarms

An independent tester of the clients imported 40 defects that the model missed, at a site with few normal labels.
The estimated threshold fell from 0.2 to 0.00005, and the precision of alarms from 0.96 to 0.04.

**Cause.** The estimate assumes that labels were selected by their scores. These were selected by their class, so defects
were the majority even at the scores of normal frames. The site model used the same estimate to choose its normal pool rows.

**Fix.** Imports with over 25% defects cannot lower the threshold below both 0.2 and the estimate from the picks alone.
Within the site model's fit, a threshold that over 25% of the pool reaches is raised to at least 0.2.

**Cost.** A site that has only such imports keeps 0.2, even if a lower threshold would have a better F1.

**Test.** `test_import_of_a_missed_class_does_not_turn_normal_frames_into_alarms`.
