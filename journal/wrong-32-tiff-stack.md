# WRONG-32: a stack in one TIFF directory

An independent tester of files found that an ImageJ stack of 12 frames was read as one image. The decoder counted
only pages and bands. It now also counts the frames of a truncated series, and refuses the file.
Test: `tests/tables/test_misread_files.py::test_stack_in_one_tiff_directory_is_refused`.
