# WRONG-101: truncated gzip (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A truncated file that is sent with `Content-Encoding: gzip` is acknowledged as whole.
- **Cause.** aiohttp does not check the end of the stream.
- **Fix.** None was tried. It has no test.
