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

**Tried.** All locks that a client asks for by name [now meet](table-lock-and-row-lock-are-held-at-once.md), and with locking on so do those of writers. Two more steps were built as prototypes.
Neither was shown to be impossible. Each changes what every application sees, and was not finished:

- *A plain `UPDATE` or `DELETE` takes a row lock that conflicts with `FOR SHARE` and stronger, but not with other plain writes.* That is a new mode, asked for in `locks/heap.rs`. The default sale fell from 1,251 a second to 982,
  in one short run each on four busy cores. Of 78 tests of transactions and locks, 4 failed: two need a write to pass another member's lock, one needs its locker to wait in PostgreSQL, and one pings a
  plain writer, which had become a holder that can lose its locks. The tests of faults were not run. It still lacks a check of the writer's snapshot against the last release, and an escalation for bulk statements.
  Two plain writers would still not meet: for that there is `interlock.locking`.
- *A schema change waits like `LOCK TABLE`, for the tables that it names.* That is one more call in `clear_the_way`. The 85 tests of locks, fences and races that were run passed. It lacks the last step, which dates
  its release. And other members' sales would queue behind a change that is still waiting, where now such a change stops nobody.

Nothing was built for plain queries. Each would need a round trip to the lock manager, and no member could answer one by itself.

**Test.** `a_lock_that_a_statement_takes_on_its_own_member_alone_is_held_beside_anothers`, in `open/lock_holders.rs`.

**What to avoid.** Write in the transaction that holds the lock. To guard work on another connection, have every client ask for its lock by name: an
advisory lock, `SELECT ... FOR`, or `LOCK TABLE`.
