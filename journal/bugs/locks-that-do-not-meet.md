# The lock of a plain write or query does not always wait for those of other members

**State:** mended

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it shows.** Clients on two members hold these at once, where PostgreSQL makes the second wait:

- with locking off, a row that a plain write or a foreign key's check locks, and any lock on it that conflicts;
- the table of a plain query, or with locking off of a plain write, and a schema change. That waits for such a reader only at its commit;
- that table and `LOCK TABLE`, if the statement is outside a transaction block, in a `local` transaction or in a read-only one at `REPEATABLE READ`, as a dump is. So too if its member has been evicted or its schema renamed since;
- a `LOCK TABLE` that is held or waited for already, or any later one, and a query in a block that has neither written nor locked anything, unless that is its first statement. [To wait there gave readers `40001`](table-lock-passes-a-plain-statement.md);
- a `LOCK TABLE` that is held already, and the first blocks on a member that has just restarted. That serves clients before it has its first list of watched tables. An independent tester found this (`lt-restarted-member-passes-lock-table.py`), and no fix was tried.

At most one of two such holders commits a write of its own. But what one does through a second connection is not protected. With locking off we sold a
number twice under a row's lock and a plain `UPDATE`.

**Rows are mended** by [the new default](../right-by-default.md), in which every write and every check of a foreign key locks its row. "With locking off" here now means with `interlock.optimistic` on, which asks for no such lock.
The test is `transactions::first_writer::the_lock_of_a_plain_write_or_of_a_foreign_key_meets_those_of_other_members`.

**Cause.** These meet only as claims, which a holder that rolls back never makes.

**Mended.** [Locks that a client asks for by name](table-lock-and-row-lock-are-held-at-once.md) meet, and so do [those of schema changes and `TRUNCATE`](schema-change-passes-a-row-lock.md), and with locking on those of writers.
`LOCK TABLE` also meets [the plain queries and writes of a transaction block](table-lock-passes-a-plain-statement.md).

**Why the rest cannot all meet.**

1. *Two plain writers.* With locking off, writers on two members never wait for each other: either may commit first, and the other gets `40001`. So both statements succeed, and both clients hold the row.
   To make one wait is `interlock.locking`. A foreign key's check and the removal of its parent are two such writers.
2. *A `local` read.* A member that is cut off answers it, while the majority goes on granting `LOCK TABLE`. No message passes between the two, so neither can know of the other. One of them would have to be refused.
3. *The locker of a row cannot pay alone.* Two holders exclude each other only if some member hears of both. If a plain statement tells only its own member, the locker must hear from all members. `LOCK TABLE` does. But `SELECT ... FOR` is part of
   a sale, and one slow member would hold up all those sales.
4. *Nor can the writer of a row, even in a block only.* Ann holds a seat `FOR UPDATE`, and her member freezes. Bob's plain sale of that seat comes to another member. The others cannot tell that member from one that is slow, and whose client still works
   under the lock, until they have waited out its silence. For that time Bob's `UPDATE` must wait or be refused, whoever is asked. So a sale that has asked for no lock stops because one server is slow, against
   [B17 and D52](../../docs/promises.md). We measured 0.6 s, where it takes 0.01 s. A client that asks for a lock by name, or turns locking on, has chosen that wait. `LOCK TABLE` stopped those writers already, by its fence.

**Tried and failed.** A plain `UPDATE` or `DELETE` took `ROW EXCLUSIVE` in the group, and a row lock of a new mode that conflicts with `SELECT ... FOR` but not with other plain writes. It checked its snapshot against the
last release, and stopped locking past 8,192 rows. A foreign key's check took `FOR KEY SHARE`, and a query `ACCESS SHARE`.

| Who took the lock | What broke |
|---|---|
| Every plain write | `implicit-row-locks.py` never ended. It requires an `UPDATE` to commit while another member holds the row `FOR UPDATE`, and that holder to lose. To fail the `UPDATE` would break it too. |
| Writes and foreign keys' checks, only within a transaction block | That script passed, but 5 of 54 tests of transactions failed. In `constraints::foreign_keys` and its sibling, two plain writers waited for each other, against point 1. `constraints::row_locks` requires a write to pass `FOR UPDATE`. A writer that had lost was disconnected by a ping, as a holder is. A plain sale stood for 0.6 s behind a frozen member's lock, where it takes 0.01 s. |
| Queries | A `local` read on a member that was cut off got `25006`, as point 2 says. |
| Queries, only within a transaction block | The same for such a block. And `deadlock-of-jobs-outlasts-its-clients.py` could not run, since it requires a schema change to pass a reader on another member until its commit. |

A statement outside a block could meet `LOCK TABLE` as those in a block do. That was not built. Its client gets no answer while it has the lock, so only a function that reaches out, or a pipeline without `BEGIN`, can work under it.

**Tables are mended** by [every member holding the strong locks](../table-locks-on-every-member.md). What is left is a limit, by points 1 and 2: an optimistic write asks for no row lock, and a member that is cut off answers `local` reads.

**Tests.** `transactions::strong_locks`, and `transactions::plain_locks`.

**Independent attack.** Only by reading, and before point 4 was written. Points 1 and 2 hold as long as plain writers do not wait and a member that is cut off answers `local` reads, both of which are promised. Point 3 rules out only that the locker pays alone.
One lock was missing from the mended part: with locking on, that of [a partition which a row passes](migration-of-partitions-deadlocks-with-sales.md).

**Independent attack.** The case of a reading block's later query is wider than a lock "that is held already": it also meets no `LOCK TABLE` that was still waiting then, nor any later one while the block lasts. A query that came right after a lock's release was waited for.
