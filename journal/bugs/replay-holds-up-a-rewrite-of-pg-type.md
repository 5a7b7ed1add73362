# A schema change that waits holds up a rewrite of `pg_type` on that member

**State:** mended

**Scripts:** none

**Found by** an independent tester of [the fix that caused it](type-oids-differ-between-members.md).

**How it shows.** While a member's replay of a schema change waited for a reader, a superuser's `VACUUM FULL pg_type` or `REINDEX SYSTEM` there failed with `55P03` after 5 to 9 s. A new client's query on that member waited
behind it for as long. Sales went on.

**Cause.** A replay keeps the index of `pg_type` open and locked, since it chooses types' OIDs through that.

**Why the lock stays.** That fix is safe only while no invalidation of the index can be heard, which the lock ensures. The old bug gave wrong values, and so was worse. No other fix was tried.

**Mended** in two parts. With [every member holding the strong locks](../table-locks-on-every-member.md), a migration waits for its readers at its statement, before any replay. And a rebuild of a catalog is refused at once with `55P03` while a job is open and that index is locked,
so nobody queues behind it. PostgreSQL would let it run beside a migration that creates no type.

**Tests.** `ddl::lock_scope::a_migration_that_waits_for_a_reader_does_not_hold_up_a_rewrite_of_pg_type`, and `a_rewrite_of_pg_type_is_refused_while_a_replay_has_its_index`.
