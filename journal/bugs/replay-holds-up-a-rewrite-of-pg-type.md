# A schema change that waits holds up a rewrite of `pg_type` on that member

**State:** open

**Scripts:** none

**Found by** an independent tester of [the fix that caused it](type-oids-differ-between-members.md).

**How it shows.** While a member's replay of a schema change waited for a reader, a superuser's `VACUUM FULL pg_type` or `REINDEX SYSTEM` there failed with `55P03` after 5 to 9 s. A new client's query on that member waited
behind it for as long. Sales went on.

**Cause.** A replay keeps the index of `pg_type` open and locked, since it chooses types' OIDs through that.

**Why it stays.** That fix is safe only while no invalidation of the index can be heard, which the lock ensures. The old bug gave wrong values, and so was worse. No other fix was tried.

**Test.** `open::hangs::a_replay_that_waits_for_a_reader_holds_up_a_rewrite_of_pg_type`, which looks for the lock.

## What to avoid

Do not rewrite or reindex the catalogs during a migration.
