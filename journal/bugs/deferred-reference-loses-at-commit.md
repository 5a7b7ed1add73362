# At REPEATABLE READ, a deferred foreign key loses at its `COMMIT` to one who only locked the parent

**State:** open

**Found by** an independent tester, among random pairs of statements that were compared with PostgreSQL.

**How it shows.** A REPEATABLE READ transaction inserts a child whose foreign key is deferred, as all of Django's are. Another locks the parent `FOR UPDATE`, changes nothing and commits.
The first gets `40001` at its `COMMIT`. PostgreSQL commits both. Nothing wrong is stored, but [some libraries](knex-confirms-a-lost-commit.md) take a failed `COMMIT` for a success.

**Cause.** The log does not tell a lock `FOR UPDATE` from a delete: both claim the row's key. With one snapshot the reference is checked from that snapshot, and a deferred check makes it only at the commit.

**Not tried.** Checking a reference from its grant at REPEATABLE READ too, as READ COMMITTED does. The heap refuses a parent that has really gone.

**Test.** `open::default_mode::a_rival_that_only_locked_its_parent_fails_the_commit_of_a_deferred_reference`.

## What to avoid

Retry after a `40001` from `COMMIT`, or use READ COMMITTED.
