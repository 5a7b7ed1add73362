# The lock of a plain write or query does not wait for those of other members

**State:** open

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it shows.** Clients on two members hold these at once, where PostgreSQL makes the second wait:

- with locking off, what a plain write or a foreign key's check locks, and any lock that conflicts with it;
- what a plain query or a dump locks, and `ACCESS EXCLUSIVE`. A schema change waits for such a reader only at its commit.

At most one of two such holders commits a write of its own. But what one does through a second connection is not protected. With locking off we sold a
number twice under a row's lock and a plain `UPDATE`.

**Cause.** These meet only as claims, which a holder that rolls back never makes.

**Mended.** [Locks that a client asks for by name](table-lock-and-row-lock-are-held-at-once.md) meet, and so do [those of schema changes and `TRUNCATE`](schema-change-passes-a-row-lock.md), and with locking on those of writers.

**Why the rest cannot all meet.**

1. *Two plain writers.* With locking off, writers on two members never wait for each other: either may commit first, and the other gets `40001`. So both statements succeed, and both clients hold the row.
   To make one wait is `interlock.locking`. A foreign key's check and the removal of its parent are two such writers.
2. *A `local` read.* A member that is cut off answers it, while the majority goes on granting `LOCK TABLE`. No message passes between the two, so neither can know of the other. One of them would have to be refused.
3. *The locker cannot pay alone.* Two holders exclude each other only if some member hears of both. If a plain statement tells only its own member, every `SELECT ... FOR` must hear from all members, and one slow
   member holds up all those sales. So the plain statement must ask the lock manager, which is what we tried.

**Tried and failed.** A plain `UPDATE` or `DELETE` took `ROW EXCLUSIVE` in the group, and a row lock of a new mode that conflicts with `SELECT ... FOR` but not with other plain writes. It checked its snapshot against the
last release, and stopped locking past 8,192 rows. A foreign key's check took `FOR KEY SHARE`, and a query `ACCESS SHARE`.

| Who took the lock | What broke |
|---|---|
| Every plain write | `implicit-row-locks.py` never ended. It requires an `UPDATE` to commit while another member holds the row `FOR UPDATE`, and that holder to lose. To fail the `UPDATE` would break it too. |
| Writes and foreign keys' checks, only within a transaction block | That script passed, but 5 of 54 tests of transactions failed. In `constraints::foreign_keys` and its sibling, two plain writers waited for each other, against point 1. `constraints::row_locks` requires a write to pass `FOR UPDATE`. A writer that had lost was disconnected by a ping, as a holder is. A plain sale stood for 0.6 s behind a frozen member's lock, where it takes 0.01 s. |
| Queries | A `local` read on a member that was cut off got `25006`, as point 2 says. |
| Queries, only within a transaction block | The same for such a block. And `deadlock-of-jobs-outlasts-its-clients.py` could not run, since it requires a schema change to pass a reader on another member until its commit. |

Two narrower forms are not shown to be impossible: that writes in a block meet only locks that are asked for by name, and that queries in a block, other than `local` ones, meet only `LOCK TABLE`. We kept neither. Each
makes every ordinary transaction a holder, which pays the lock manager a round trip for each table or row, a majority one for each later statement, and fails when its member is evicted. The first would still let
a lone `UPDATE` pass a lock's holder, and two clients that lock by `UPDATE` pass each other.

**Test.** `a_lock_that_a_statement_takes_on_its_own_member_alone_is_held_beside_anothers`, in `open/lock_holders.rs`.

**What to avoid.** Write in the transaction that holds the lock. To guard work on another connection, have every client ask for its lock by name: an
advisory lock, `SELECT ... FOR`, or `LOCK TABLE`.

**Independent attack.** Only by reading. Points 1 and 2 hold as long as plain writers do not wait and a member that is cut off answers `local` reads, both of which are promised. Point 3 rules out only that the locker pays alone.
The two narrower forms were tried and given up for their cost and for the tests that they broke, which is no proof. One lock was missing from the mended part: with locking on, that of
[a partition which a row passes](migration-of-partitions-deadlocks-with-sales.md).
