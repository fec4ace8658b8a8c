# LEAK-4: a revoked account's open request still committed

An independent tester of deployments sent a body slowly, and created an operator 40 s after the caller's
revocation. The token was checked only before the body was read.

The transaction in which a request takes effect now compares a revision of the account table at which the
account was valid. It is the fence of [LOSS-1](loss-1-abandoned-requests.md). The upload process does the same
for each commit of the manifest. That costs one read of the table for each batch, and small uploads share a
commit only with those of the same account.

Test: `test_an_open_request_fails_once_its_account_is_revoked` in `tests/web/test_write_order.py`.
