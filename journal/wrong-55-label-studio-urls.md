# WRONG-55: Label Studio URLs with a host or a Windows path matched no frame

- **Found by** a tester who read the code.
- **Symptom.** The frame id kept the host or the backslashes, so it differed from the id of the ingested image.
- **Cause.** Only the relative URL with a POSIX path was decoded.
- **Fix.** The URL may have a host, and backslashes become slashes.
- **Cost.** A Label Studio export cannot name a frame whose id has a backslash. Ids of images have none.
- **Test.** `test_label_studio_url_may_have_a_host_or_a_windows_path`.
