# WRONG-84: a file with swapped classes was installed, and listings swapped the labels

- **Found by** an independent tester of the operator's tools.
- **Symptom.** `federation install` on a machine that runs no node accepted swapped classes. After the copy to
  the hosts, `/v1/labels` gave every defect label the other class.
- **Cause.** `install` compared fixed settings only if a local data directory existed. Listings and exports took
  class names from the file, without the comparison that label writes make.
- **Fix.** With several hosts, `install` always compares, and `--reorder-classes` always converts. Label listings and
  model exports give 409 while the file has a class of the log or of the labels at another index.
- **Cost.** One store read for each page or export. With several hosts, a change of a fixed setting before the first
  start needs the installed file deleted.
- **Limit.** `install` in a copy of a single host's directory still accepts the file. The servers then detect moved
  classes, but not a class that is replaced by an unknown name.
- **Tests.** `test_install_for_several_hosts_refuses_swapped_classes_without_local_data`,
  `test_listings_refuse_a_federation_file_with_swapped_classes`

## Second fix

`install` now always compares, which removes the limit above, and its expected failure passes. The cost is that a single
host too must delete the installed file to change a fixed setting before the first start.
