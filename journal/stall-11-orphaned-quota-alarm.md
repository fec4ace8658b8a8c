# STALL-11: the quota alarm of a replaced member was never cleared

- **Found by** an independent tester of deployments.
- **Symptom.** After a disk was replaced during a quota alarm, the store stayed read-only with a higher quota.
- **Cause.** Each member cleared only the alarm with its own id, and a replacement has a new id.
- **Fix.** Any member clears the alarms of ids that are no longer members. A member that is still full raises
  its own at the next write. A store that is already read-only recovers after the upgrade.
- **Cost.** None.
- **Tests.** `test_the_quota_alarm_of_a_replaced_member_is_cleared`.
