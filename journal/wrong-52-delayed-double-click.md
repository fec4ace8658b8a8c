# WRONG-52: a double click on a busy labeling page counted twice

- **Found by** a developer, while diagnosing an intermittent failure of
  `test_an_other_defect_is_reviewed_and_corrected_with_its_history`.
- **Symptom.** If the main thread was blocked for 500 ms, the second press reached the element under the pointer.
- **Cause.** The page compared the times at which its handlers ran.
- **Fix.** It compares the events' `timeStamp`.
- **Race in the test.** That test also pressed Enter without waiting for the image, before which the save button is
  disabled by design. With the preview delayed by 3 s, it failed without the new `wait_for_frame` and passed with
  it. The logs of the two original failures were not available, so either race may have caused them.
- **Cost.** None.
- **Test.** `test_double_click_is_detected_while_the_main_thread_is_blocked`.
