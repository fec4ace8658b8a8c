# WRONG-101: truncated gzip

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A truncated file that is sent with `Content-Encoding: gzip` is acknowledged as whole.
- **Cause.** aiohttp does not check the end of the stream.
- **Fix.** The API servers turn aiohttp's decompression off, and use zlib, which tells whether the stream has ended.
  Refusing every `Content-Encoding` would be shorter, but would break clients that compress correctly.
- **Cost.** Encodings other than gzip and deflate get 415.
- **Test.** `tests/web/test_content_encoding.py`
