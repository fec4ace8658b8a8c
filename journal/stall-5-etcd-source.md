# STALL-5: the etcd package will vanish

Recorded in the project's runbook: a fresh install fails once Debian replaces the pinned package.

**Fix.** The installer falls back to Debian's snapshot archive, at a date on which the suite had the package.
The same SHA-256 hash authenticates it. Debian 13 has 3.5.16 and conda-forge 3.4.16, which are both refused.
Following the suite by signature would one day give 3.6, which cannot open a store of 3.5.30.

**Test.** `tests/store/test_install.py::test_a_superseded_package_comes_from_the_archive` runs apt against two
local repositories. The real archive has not been tried, because the tests had no internet access.
