# WRONG-93: 6 of 97 corrupted FLIR files were read with wrong temperatures

- **Found by** a review of the code, and reproduced in a test.
- **Cause.** Pillow's decoder ignores the embedded PNG's checksums.
- **Fix.** The PNG is verified first.
- **Cost.** One more pass over it.
- **Test.** `test_flir_file_with_a_corrupt_png_is_refused`
