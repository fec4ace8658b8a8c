# LEAK-10: deleted hints stayed open in the upload process

- **Found by** an independent tester of resource limits.
- **Symptom.** An erased group was readable through the process's descriptors, and kept its disk space.
- **Cause.** The upload process cached the memory map of each hint that it wrote, and its parent deleted the file.
- **Fix.** The writer closes a hint once it is durable.
- **Cost.** None: the parent already verified each hint before delivering it.
- **Tests.** `test_the_writer_of_a_hint_does_not_keep_it_open`.
