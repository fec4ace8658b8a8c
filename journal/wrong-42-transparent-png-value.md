# WRONG-42: transparent pixels of a 16-bit PNG set its range

- **Found by** an independent tester of the clients.
- **Symptom.** A scene from 2,025 to 5,974 was scaled from 0.
- **Cause.** Only an alpha channel counted as transparency, and not the `tRNS` value of a gray image.
- **Fix.** Pixels with that value are missing.
- **Cost.** Such images get other features than before.
- **Test.** `test_encoding_gives_the_scene[transparent-value-png]`.
