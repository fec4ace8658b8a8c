"""The store and the log, the pool, and the files of users and nodes."""
