# LEAK-28: a column named `GROUPID` or `groupid` was ignored

- **Found by** an independent tester of the clients.
- **Symptom.** Each frame of a pack got its own privacy budget, and erasing the group missed them. Databases export
  `groupId` under those names.
- **Cause.** Header names were split into words only at a separator or a change of case.
- **Fix.** The names of the four reserved columns need no separator.
- **Cost.** A file with both `groupid` and `group_id` is refused. Frames that were stored without their group stay so.
- **Test.** `test_reserved_names_need_no_separator`.
