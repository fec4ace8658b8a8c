# STALL-1: one slow link stopped all rounds

- **Found by** an independent tester of resource limits.
- **Symptom.** With 512 features and one link of 2 Mbit/s, the same request was sent and cut off without end.
- **Cause.** Both ends applied the timeouts for silence to whole messages, and heartbeats queued behind them.
  After 1.5 s the coordinator sent a second copy over the same link, and after 10 s the connection closed.
- **Fix.** Long messages travel in chunks of 16 kB. Each chunk resets the timeouts, and the site acknowledges it.
  Reading showed two more ways to cut a transfer, both in the socket renewal of a scheduled round. The old
  socket now stays open until the coordinator has confirmed a pong that follows the last answer, and it
  survives a failed handshake of its successor.
- **Rejected.** aiohttp's own heartbeat counts received bytes, but shows the sender no progress.
- **Cost.** One empty message for each chunk of a request, and a copy of each long message. A connection must
  still carry one chunk in 10 s. Both ends need the fix, which they negotiate as a WebSocket subprotocol.
- **Tests.** The two tests named `outlasts_the_timeout` in `tests/web/test_links.py`. None covers the failed handshake.
