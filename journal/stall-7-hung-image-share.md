# STALL-7: a hung image share stopped claims, and then all rounds

- **Found by** an independent tester of resource limits, with a mount that never answered.
- **Symptom.** No claim of a frame with an `image_uri` returned. After some retries, the site answered no round.
- **Cause.** A claim looked its image up on the default thread pool, without a timeout. Each retry blocked
  another thread, and rounds compute on the same pool.
- **Fix.** Every access to the image directory runs on threads of its own, with a timeout. A claim waits 1 s, and
  then includes `image_url`, since the file may exist. Image and preview requests, which had no timeout either,
  get 503 with the cause after 30 s.
- **Cost.** Each claim takes 1 s longer while the share hangs.
- **Tests.** `tests/web/test_hung_images.py`. [STALL-8](stall-8-hung-server.md) lists the other blocking calls.
