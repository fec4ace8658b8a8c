# LEAK-2: expired group new budgets

- **Found:** By an independent tester.
- **Symptom:** An import that was repeated after expiry gave each frame a new budget.
- **Cause:** Compaction drops the rows that map frames to groups.
- **Fix:** Imports add every row to the frame registry (see WRONG-4), and refuse an uploaded id whose unit is unknown.
- **Cost:** Such a row needs its `group_id`.
- **Test:** No test covers expiry yet.
