"""Seeded fault schedules against the round protocol, in one process and in virtual time."""
