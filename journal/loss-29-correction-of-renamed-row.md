# LOSS-29: a correction to normal was dropped after a renamed row

- **Found by** an independent tester of the fixes of imports and restores.
- **Symptom.** `import --replace` answered 200, and the pack stayed defective.
- **Cause.** The stored frame had another id, and a file without features was compared by id alone.
- **Fix.** Stored frames are also compared with the features of the pool frames that the file names.
- **Cost.** None was measured.
- **Test.** `test_correction_without_features_finds_a_renamed_row`.
