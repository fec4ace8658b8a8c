# WRONG-85: a PNG with a zero-filled tail decoded to wrong pixels

- **Found by** an independent tester of the clients, as a lead.
- **Symptom.** Of 91 files with a zero-filled tail, as an interrupted preallocated copy leaves them, 87 decoded to
  wrong pixels without an error.
- **Cause.** Pillow's decoder ignores the checksums of the pixel data.
- **Fix.** `read_pixels` verifies a PNG's chunks first.
- **Cost.** A second read of each PNG. A file with whole pixels but a damaged or missing last chunk is refused too.
- **Test.** `test_png_with_a_zero_filled_tail_is_refused`
