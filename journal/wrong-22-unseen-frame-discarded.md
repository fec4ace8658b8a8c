# WRONG-22: a second press discarded a frame that nobody saw

An independent tester in Chromium delayed the image by 2 s and pressed `0` twice, 0.6 s apart. "Cannot label"
was enabled 0.2 s after the claim, so that an image that never loads could not block the batch.

It now waits for the picture, like the classes, or for 10 s of loading. That wait is the cost.

Test: `test_a_second_press_does_not_discard_a_frame_whose_image_is_loading` in `tests/web/test_pages.py`.
