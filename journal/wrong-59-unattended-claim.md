# WRONG-59: an unattended page could claim a frame

- **Found by** a developer, when `test_no_frame_is_claimed_for_an_absent_expert[unattended]` timed out on an
  overloaded machine.
- **Symptom.** A page without input for five minutes took a frame, which then delayed every site's model.
- **Cause.** Such a page reads the queue, and sends a claim if it is empty, so that the expert counts as idle. That
  claim took a frame that was queued between the two requests.
- **Fix.** The page adds `idle_only=true`, with which the site records the idle time but assigns no new frame.
  `unattended=true` alone keeps its meaning, because programs use it.
- **Cost.** None. A server of an earlier release ignores the parameter.
- **Test.** `test_unattended_page_leaves_a_frame_that_arrives_after_its_read_of_the_queue` and
  `test_idle_only_claim_records_idle_time_only_for_an_empty_queue`.
