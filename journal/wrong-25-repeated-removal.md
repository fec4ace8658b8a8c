# WRONG-25: a repeated removal failed while the token still worked

Independent testers of the clients and of races killed a server after it had committed a removal. The retry
raised `NotFoundError` at once, while the other replica's cache still held the token.

The server could not tell a retry from a wrong name, and skipped the wait for the caches. It now recognizes the
request id of [LOSS-1](loss-1-abandoned-requests.md), and waits in every case, as does a repeated replacement of
a token. So a 404 takes one second.

Test: `test_remove_account_succeeds_after_a_lost_reply` in `tests/web/test_write_order.py`.
