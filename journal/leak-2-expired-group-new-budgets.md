# LEAK-2: expired group new budgets

- **Found:** By an independent tester.
- **Symptom:** An import that was repeated after expiry gave each frame a new budget.
- **Cause:** Compaction drops the rows that map frames to groups.
- **Fix:** Imports add every row to the frame registry (see WRONG-4), and refuse an uploaded id whose unit is unknown. `fedlabel audit` reports a frame id that is in two assignments, or in another unit than the registry's. It cannot see the units that an earlier release split off an expired group, because no record names their group.
- **Cost:** Such a row needs its `group_id`.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_any_order_of_operations_matches_the_reference_model`, and `tests/lifecycle/test_frame_registry.py::test_audit_reports_a_frame_in_two_units`
