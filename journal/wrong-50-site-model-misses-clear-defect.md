# WRONG-50: a young site model sometimes missed a clear defect

Occasional failures of `test_simulate_writes_consistent_outputs[cluster]` showed it. With three features and about
300 labels, a site model gave a defect at six deviations a probability as low as 0. In process, that happened with
2 of 100 seeds in 0.3.0, and with 5 of 100 after the first fix of [WRONG-9](wrong-9-later-models-get-worse.md).
It now happens with none of 200, and the lowest probability is 0.82. There were four causes.

1. **Noise passed for evidence.** That fix let a confident candidate keep its direction. With few features, noise
   alone often gives a confidence above 0.5. It now takes 2 to 4 deviations of the noise's energy.
2. **Noise blocked labels.** A label that points away from its candidate keeps its budget. If the first direction
   was noise and pointed away from the defect, its labels had about 2% of their weight in every later sum. They now
   keep 40% while the direction is insignificant. The first two causes also explain why no label of the fault
   checker's short run spent more than 14% of its budget: that run's model never learned its defect.
3. **No group picked the defect.** A candidate may not pick from the cluster of unexplained outliers, and exploration
   avoided the top of every candidate. If a candidate pointed at that cluster, the defect got no picks at all.
   Exploration now ignores candidates there.
4. **The pool outweighed a site's labels.** The site model's first pass takes unlabeled frames without an alarm for
   normal, and 150 such defects outweighed 15 labels. In that pass, the pool now has at most the labels' total weight.
   Recall of a missed class rose from 0.30 to 0.78 with 3 features, and from 0.06 to 0.27 with 8.

**Failed attempts.** Three times as many defects in the scenario did not stop it. Without the fix of the second
cause, 1 of 100 seeds still missed the defect. That fix applies only to embeddings of up to 24 features, for the reason
given under WRONG-9.

**Cost.** From the same shared model, the mean AP of site models on their own classes fell from 0.747 to 0.739 on
`glitches`, which has 10% wrong labels. On `combined` it went from 0.803 to 0.804.

**Tests.** `test_site_models_find_a_clear_defect_with_other_noise`,
`test_first_sum_of_noise_does_not_block_a_class_with_few_features`,
`test_unknown_cluster_gets_picks_while_a_candidate_points_at_it` and
`test_unlabeled_frames_of_a_common_missed_class_do_not_outweigh_its_labels`.
