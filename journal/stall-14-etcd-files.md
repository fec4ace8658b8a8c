# STALL-14: damaged etcd files

An independent tester of resources found that an empty cached etcd was kept for good, because the installer
only checked that it existed. It is now synced before its rename, and replaced if it does not run, for one more
`etcd --version` at each start. Test: `tests/store/test_install.py::test_an_empty_cached_executable_is_replaced`.

An independent tester of deployments found that a damaged `etcd-version` file kept its member down, because a
parse error was treated like a forbidden upgrade. The member now logs the error, and records the version that it
runs. If the damage coincides with a change of etcd's series, only etcd's own check applies. Test:
`tests/store/test_recovery.py::test_a_member_with_a_damaged_version_file_rejoins`.
