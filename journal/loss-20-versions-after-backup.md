# LOSS-20: A restored site lacked the versions published after its backup

Found by an independent tester of races. Those versions gave 404 at that site, except the latest. A resumed
site lacked the versions of its suspension in the same way.

**Cause.** The snapshot with which a site rejoins holds only the latest version, and coordinators store
no weights.

**Fix.** A site lists its missing versions in each reply between rounds. The coordinator fetches each one from
another member in the background and passes it on. The member's tag covers the content, so the coordinator
cannot replace it. A failed transfer is repeated after the next round. Putting the versions into the snapshot
was rejected: up to 512 MiB of weights would delay the rejoin, and with it every site's rounds.

**Cost.** Two more fields in a reply, two store reads for each new version, and two requests for each missing
one. Transferred weights expire with the newest generation, so they can add up to 512 MiB to the store until
then. A version gives 404 until it has arrived, and for ever if every member has lost it.

**Tests.** `tests/backup/test_version_transfer.py`
