# STALL-39: small imports made a large upload fail

An independent tester of the core imported three small label files a second. An unrelated upload of 200,000 rows
got 503 until the client gave up.

Each import changes the revision of the frame registry twice. An upload discarded its written segments after any
such change, and had 10 attempts. It now reads the pending index and the parts since its snapshot, and starts again
only if they hold one of its fingerprints. Its commit compares the revision that it has checked, so an import of
its own frames still fences it.

That alone was not enough: the next import usually changed the revision between the check and the commit, and one
upload repeated them about 25 times in 10 s. An upload that loses this race now requests a pause, and the next import
waits 0.5 s. The other cost is one listing of the parts for each change during an upload.

Test: `tests/worker/test_upload_index.py`.
