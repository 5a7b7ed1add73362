# Locks of different kinds do not wait for each other across members

**State:** open

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it showed.** Clients on two members hold these at once, where PostgreSQL makes the second wait:

- `LOCK TABLE`, and a row lock or a weaker table lock on that table;
- with locking off, a row's lock and a plain `UPDATE` or `DELETE` of it;
- `LOCK TABLE` in a `READ ONLY` transaction, and any other.

At most one of two such holders commits a write of its own. But what one does through a second connection is not protected. With locking off we sold a
number twice under the first two pairs.

**Cause.** These meet only as claims, which a holder that rolls back never makes. Where both take the same kind of lock, they meet in the lock table.

**Tried.** `SHARE UPDATE EXCLUSIVE` had the same fault, and [is mended](two-migrations-hold-one-table-lock.md). For the rest no fix was attempted. Every row lock
would have to take a shared lock on its table in the group. A plain `UPDATE` that waits is what `interlock.locking` provides.

**Test.** `locks_that_do_not_meet_in_the_group_are_held_at_once`, in `open/lock_holders.rs`.

**What to avoid.** Write in the transaction that holds the lock. To guard work on another connection, have all clients take the same kind of lock: an
advisory lock, `SELECT ... FOR UPDATE` of one row, or `LOCK TABLE` in a transaction that is not read-only.
