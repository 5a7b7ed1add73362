# A lock that a statement takes on its own member alone does not wait for those of other members

**State:** open

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it shows.** Clients on two members hold these at once, where PostgreSQL makes the second wait:

- with locking off, what a plain write or a foreign key's check locks, and any lock that conflicts with it;
- what a plain query or a dump locks, and `ACCESS EXCLUSIVE`;
- what a schema change or `TRUNCATE` locks without `LOCK TABLE`, and a row lock or a table lock below `SHARE UPDATE EXCLUSIVE`.

At most one of two such holders commits a write of its own. But what one does through a second connection is not protected. With locking off we sold a
number twice under a row's lock and a plain `UPDATE`.

**Cause.** These meet only as claims, which a holder that rolls back never makes.

**Tried.** All locks that a client asks for by name [now meet](table-lock-and-row-lock-are-held-at-once.md), and with locking on so do those of writers.

**Test.** `a_lock_that_a_statement_takes_on_its_own_member_alone_is_held_beside_anothers`, in `open/lock_holders.rs`.

**What to avoid.** Write in the transaction that holds the lock. To guard work on another connection, have every client ask for its lock by name: an
advisory lock, `SELECT ... FOR`, or `LOCK TABLE`.
