# WRONG-35: the next expert in a tab got the previous one's last frame

An independent tester found it. A refused visit to `/review` dropped the token but kept the tab's
other data, so the next expert was offered the previous one's last answer to correct.

Signing in under another name now clears the tab's storage, and unsaved answers are sent only after a sign-in.

Test: `test_the_next_expert_in_a_tab_gets_no_data_of_the_previous_one` in `tests/web/test_pages.py`.
