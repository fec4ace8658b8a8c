# A restore and the store's unreadable records

**Problem.** A restore suppressed decoding errors around whole loops. One corrupt assignment ended the merge of labels, so
the other labels of its page and all later ones were lost without a message. One corrupt approval did the same to the
frame registry and the test file.

| Option | Result |
|---|---|
| Raise every error | A damaged store could not be restored without erasing it first, which loses all its newer labels. |
| Skip each record, and report it | A store of a later release would be overwritten before the operator sees the report. |
| Skip and report, but stop for labels | Chosen. `--skip-unreadable-labels` continues, and loses only the records that it names. |
