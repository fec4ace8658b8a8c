# STALL-14: damaged etcd files

An independent tester of resources found that an empty cached etcd was kept for good, because the installer
only checked that it existed. It is now synced before its rename, and replaced if it does not run, for one more
`etcd --version` at each start. Test: `tests/store/test_install.py::test_an_empty_cached_executable_is_replaced`.

A damaged `etcd-version` file still keeps its member down. No fix has been tried.
