# WRONG-89: an image with a zero-filled tail can be read as whole (open)

- **Found by** an independent tester of WRONG-85's fix, in the decoder: 18 of 18 uncompressed TIFF files and 12 of 18 WebP files.
- **Cause.** Neither format has a checksum. Such a TIFF has the same bytes as a valid image whose last rows are zero, so
  no reader can refuse only the first. No fix was tried for WebP.
- **Test.** `test_uncompressed_tiff_with_a_zero_filled_tail_is_refused` is expected to fail.

## Second fix

A WebP bitstream is refused if it ends in 32 zeros on which no pixel depends. In the prototype, misread files fell from 439
to 63 of 500, and none of 621 valid files was refused. It costs a second read, and rarely a second decoding. BMP is affected
like TIFF (100 of 100). The test is `test_webp_with_a_zero_filled_tail_is_refused`.

## Third fix

An interrupted copy rarely stops at the end of a pixel row. A TIFF or BMP file is now refused if its zeros start within a row,
cover at least 8 pixels of it and all later rows, and have no zero directly before them in the previous row. A border has whole
rows, and a mask continues in the previous row, so both pass. Still open: a tail that starts at a row's end or covers less than
a row, a tiled TIFF file, and one with separate planes. The test is `test_zero_filled_tail_from_within_a_row_is_refused`.
