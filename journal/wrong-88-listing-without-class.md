# WRONG-88: label listings gave HTTP 500 on a host that lacked a new class

- **Found by** an independent tester of the operator's tools.
- **Cause.** Another host had stored a label whose index was beyond this host's classes.
- **Fix.** The listing gives 409, and says to install the file on all hosts.
- **Cost.** None.
- **Test.** `test_listings_refuse_a_federation_file_with_swapped_classes`.
