# At REPEATABLE READ, a deferred foreign key loses at its `COMMIT` to one who only locked the parent

**State:** mended

**Found by** an independent tester, among random pairs of statements that were compared with PostgreSQL.

**How it shows.** A REPEATABLE READ transaction inserts a child whose foreign key is deferred, as all of Django's are. Another locks the parent `FOR UPDATE`, changes nothing and commits.
The first gets `40001` at its `COMMIT`. PostgreSQL commits both. Nothing wrong is stored, but [some libraries](knex-confirms-a-lost-commit.md) take a failed `COMMIT` for a success.

**Cause.** The log does not tell a lock `FOR UPDATE` from a delete: both claim the row's key. With one snapshot the reference is checked from that snapshot, and a deferred check makes it only at the commit.

**Mended** by [claiming a reference from the cut](../no-rival-fails-a-commit.md#deferred-foreign-keys). The heap refuses a parent that has really gone.

**Test.** `transactions::commits::a_rival_that_only_locked_its_parent_does_not_fail_the_commit_of_a_deferred_reference`.
