# WRONG-56: a FLIR file with a big-endian PNG gave wrong temperatures

- **Found by** a tester who read the code. It was reproduced on a constructed file, and not on one from a camera.
- **Symptom.** A wall at 22 °C was read as noise around 115 °C, without an error.
- **Cause.** The samples of the embedded PNG were always byte-swapped.
- **Fix.** The byte order with the lower median difference between adjacent pixels applies. A tie keeps the usual
  order.
- **Cost.** Two medians for each such image. Features that were ingested from such files stay wrong until they are
  erased or expire.
- **Test.** `test_png_in_a_flir_file_may_have_either_byte_order`.
