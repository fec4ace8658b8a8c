# WRONG-89: an image with a zero-filled tail can be read as whole (open)

- **Found by** an independent tester of WRONG-85's fix, in the decoder: 18 of 18 uncompressed TIFF files and 12 of 18 WebP files.
- **Cause.** Neither format has a checksum. Such a TIFF has the same bytes as a valid image whose last rows are zero, so
  no reader can refuse only the first. No fix was tried for WebP.
- **Test.** `test_uncompressed_tiff_with_a_zero_filled_tail_is_refused` is expected to fail.
