# A table lock and a row lock were held at once, and a number was sold twice

**State:** mended

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it showed.** Clients on two members held these at once, where PostgreSQL makes the second wait. What one did through a second connection was then not protected.

- `LOCK TABLE`, and `SELECT ... FOR` or a weaker `LOCK TABLE` of that table. With locking on, also any write of it.
- `LOCK TABLE` in a `READ ONLY` transaction, and any other lock.
- With locking off, `FOR UPDATE` and `FOR KEY SHARE`.

**Cause.** These met only as claims, which a holder that rolls back never makes.

**Fix.** The group's lock table has PostgreSQL's eight modes for a table ([`locks/tables.rs`](../../crates/extension/src/locks/README.md#table-locks)). `LOCK TABLE` takes its own, and a statement that
locks rows in the group first takes the mode that goes with them. A read-only transaction queues and raises a fence like any other. A client's `FOR KEY SHARE` locks its rows in both modes.
[Schema changes](schema-change-passes-a-row-lock.md) followed later. [The locks of plain writes and queries](locks-that-do-not-meet.md) are still open.

**Test.** `transactions::lock_kinds`, with all pairs of modes but two in `SHARE`, which queue as before. The first version of the fix let waiters fill their member's pool:
`clients::fairness::transactions_that_wait_for_another_members_table_lock_make_way_too`.

Three tests required two such locks to be held at once, and one holder to lose. Each now requires the wait, and keeps its check of the claims:

- `holders_of_conflicting_table_locks_never_both_commit`: two pairs moved to the part in which the second waits and must still lose, in both orders and at both levels.
- `a_writer_loses_to_the_locks_that_would_have_waited_for_it`: `EXCLUSIVE` must wait for `FOR SHARE`, and then see its sale. A foreign key's check still tests that claim, in `lock_scope.rs`.
- `constraints::row_locks`: `FOR UPDATE` races a foreign key's check, which makes the claims of `FOR KEY SHARE`.

`a_function_that_finds_a_row_free_sees_what_its_last_holder_did` needs a lock that brings no commit with it, and now uses one on a catalog.

**Cost.** One more round trip to the lock manager for a transaction's first `SELECT ... FOR` of a table, and with locking on for its first write. So with locking on, an insert whose only key comes from a sequence
now needs one too. With locking on, the sale went from 816 a second to 726, in one short run each on four busy cores. Plain writes with locking off pay nothing. `LOCK TABLE` takes two or three more, and its release a read index. It waits for other members' holders, and later ones queue behind it, as on PostgreSQL.
In a read-only transaction it needs a majority. The protocol between members has a new version.

**Tried and failed.** To have a weak lock's grant wait for the last commit that claims its table. A writer then also waited for unrelated schema changes. Every release of a strong lock is dated instead.
To take a statement's tables in the order of their keys, and a view's only afterwards. Clients that mixed locks on three members then got `40P01` where PostgreSQL has no deadlock.
They are now taken in PostgreSQL's order: `a_table_lock_holds_no_partition_while_it_waits_for_their_parent`. The same clients then sold 1,367 numbers through second connections, none twice and with no deadlock.

**Independent attack.** [Random schedules](../random-schedules.md) never had two conflicting locks held at once, but for those that are [still open](locks-that-do-not-meet.md). They showed needless deadlocks
on partitioned tables, which PostgreSQL's order of locking has since cured. With locking on, a `LOCK TABLE` in a weak mode was claimed from its transaction's first statement, and so lost to a holder that had
committed before the lock was taken. It is now claimed from its grant: `a_weak_table_lock_does_not_lose_to_a_holder_that_came_before_it`.
The four changed tests had relied on two locks being held at once, which PostgreSQL forbids. Their replacements are as strict.
