# STALL-47: a site on a slow link could not reconnect

- **Found by** an independent tester of the core.
- **Symptom.** With a round trip of 1.05 s, none of 112 connection attempts in 90 s succeeded, and rounds waited for the site.
- **Cause.** TCP, TLS and the WebSocket upgrade need three round trips, and had 3 s together.
- **Fix.** They get the 10 s after which any silent connection is closed.
- **Cost.** After a partition that drops packets, a site can take up to 7 s longer to reconnect.
- **Test.** `test_site_connects_although_the_handshake_takes_over_three_seconds`.
