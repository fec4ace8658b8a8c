# STALL-45: corrections starved an import at a site with many earlier ones

- **Found by** an independent tester of the fix of LOSS-35, as a lead.
- **Symptom.** With 20,000 corrected labels and one unrelated correction a second, an import of two rows, one of them a
  duplicate, committed only when the corrections stopped after 20 s. The host was overloaded.
- **Cause.** Each attempt to commit listed the keys of all corrected labels, and a correction meanwhile failed it.
- **Fix.** The fence reads the keys of the file's rows if that takes fewer reads than the listing. That import now
  takes 0.4 to 0.8 s, also with 0.1 s between corrections.
- **Limit.** An attempt still grows with the smaller of the two counts: the file's repeated or replaced rows, and
  the site's corrected labels.
- **Cost.** One count of keys for each attempt that follows another write.
- **Test.** `test_import_commits_between_corrections_at_a_site_with_many_earlier_ones`
