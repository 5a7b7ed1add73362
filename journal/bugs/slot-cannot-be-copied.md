# `pg_copy_logical_replication_slot` complained of `wal_level`

**State:** mended

**Scripts:** none. A review ran it.

**Cause.** The function was PostgreSQL's own, which knows none of the group's slots.

**Fix.** One write set makes the copy, and shares the source's key.

**Test.** `feed::slots::a_copy_of_a_slot_has_what_its_source_had_yet_to_confirm`.

**Cost.** None.
