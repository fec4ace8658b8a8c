# STALL-4: the page let an expert leave with an open frame

An independent tester in Chromium selected "Stop after this frame" and corrected the last answer. The page said
"You have stopped" while the next frame stayed claimed. A second tab or a paused server's old claim did the same.

The page trusted its own record of the open frame. It now asks with `POST /v1/claims?resume_only=true` before it
says so, and before it signs out. That request also fences earlier claims
([LOSS-1](loss-1-abandoned-requests.md)). The choice to stop survives a reload. The cost is one more request every
2 s from a stopped page.

Tests in `tests/web/test_pages.py`: `test_stopping_during_a_correction_returns_to_the_open_frame` and the two
after it.
