# Claims: five ways past a constraint or a lock, and ranges

All five were wrong answers or a stopped group with no fault injected. The argument that we should have
written first is now in [keys/README.md](../crates/extension/src/data/keys/README.md).

## A seat sold twice

**What happened.** Under `EXCLUDE (seat WITH =, legs WITH &&)`, one member updated another column of a
booking while a buyer on a second asked for overlapping legs. Both committed.

**The assumption** was that a local check finds every row that was there at the snapshot, so that only
new values need claims. But the check reads an index page and then the heap, with a dirty snapshot. If
an applier moves the row in between, the old version is dead and the new one was not on the page.
PostgreSQL is safe because its updater checks the constraint as well. An applier checks nothing.

**Why we missed it.** Our tests raced whole statements and never stopped one halfway, and no workload
updated rows under a secondary constraint.

| Option | Why, or why not |
|---|---|
| Have appliers check | They would wait for tentative rows, and run users' operators. |
| Repeat each check with the transaction's snapshot | A second index scan for every insert, sales included. |
| Have an update claim the values that it keeps | Chosen. The proof no longer depends on what a check sees of an applier. |

We expected unique B-trees to be safe, because the check keeps a page locked. It keeps only the first.
With 26 versions of a row in a wide index, and a gap in the heap for the next one to land in, a forced
test commits a duplicate every time without the fix.

**The cost** is nothing for an insert, or for an update of a table that has only a primary key, which is
all that our sale does. Otherwise an update computes one more index entry and makes one more claim of
eight bytes for each secondary constraint, or a few for one on ranges.

## A value that was inserted and removed again

Claims came from each row's net effect. So a transaction whose check had missed a row could be told
that its insert succeeded, act on that, delete its row and commit. The data stayed valid, which is all
that our audits looked at. Versions in between now claim the values that they brought in. That costs
one more read of a version for each time that a transaction writes a row again, and a sale does not.

## Rows that were locked and not changed

**The assumption** was that only `SELECT ... FOR` locks a row without writing it, so we watched the
LockRows node. `ON CONFLICT DO UPDATE ... WHERE false` does too, and so does any update or delete
that a `BEFORE` trigger skips. We had tested our own list of statements, and not PostgreSQL's list of callers.

| Option | Why, or why not |
|---|---|
| Watch ModifyTable as well | It does not say which rows it locked. |
| An access method of our own, or a copy of the heap's table of methods | `heap_getnext` recognizes a heap by the address of that table, so index builds would fail. |
| Replace `tuple_lock` in the heap's table | Chosen. Nothing else in PostgreSQL calls `heap_lock_tuple`. |

The table is a constant, so the postmaster makes its page writable for a moment. If it cannot, it does
not start. **The cost:** the walk over each plan with a lock is gone. An update that fires a `BEFORE`
trigger notes and reads its old version once more.

## Equal values with different claims

**The assumption** was that a type's hash function agrees with any index on it, and that an operator class
which says that equal values are identical is right. `name` and `citext` hash without the collation,
`bpchar` hashes its trailing spaces under a nondeterministic one, a range may have its own operator
class, and a B-tree never asks its `=` operator at all. We had tested fifteen pairs that we thought of.

Patching the two reported types would have left the assumption. Instead, the key follows from the
index's comparison function, if that is on a list of those whose source we have read, and otherwise the
column is left out. A property test lets the index say which of some random values are equal, and races
those on two members. The old code let a duplicate through in 18 of its 62 cases.

That ICU's sort keys agree with its comparison is still taken on trust. We tried 715,729 equal pairs of
awkward strings under 13 collations, and found no exception.

**The cost** to a sale is nothing: the function is looked up once for each table. What we gave up is that
an extension's type with a hash function, such as PostGIS's `geometry`, is now claimed coarsely until it is listed.

## An applier that could not find its row

The same assumption had a sibling that stopped every member. An applier scanned the primary key with the
`=` operator. That of `citext` ignores the collation while its index does not, so the scan ended at the
dead entry of another spelling. An ordinary role needed one insert and two updates. Appliers now scan
with the comparison function, which costs one more indirect call for each entry that they look at.

## Ranges conflict by overlap

Until now a range was left out of the key. All bookings of one seat conflicted, and without an `=`
column all rows of the table did.

The first plan was a claim for each element of a range of up to 32, and buckets of one fixed size for
timestamps. But no one size suits both a half-hour meeting and a week in a hotel, and a range of 33
would have conflicted with everything. Cells within cells, as in locking at several granularities,
handle every length with the same shared and exclusive claims, so the certifier is unchanged.

- Each level costs a shared claim, and the certifier's history holds a fixed number of claims. With the same
  seven levels for all integers, four legs of a journey would take 11 claims. So the numbers from 0 to 255 have
  two levels, and those legs take 6, where they took 1 before.
- A range takes at most 64 claims, or that many on each side of the small integers. A transaction
  that writes more than 256 versions of a table's rows claims as before, one key for each.
- Sharing the `=` key no longer protects a kept range, since buyers share it too. With that shortcut
  planted, the forced test sells the seat twice again.

Single runs of 15 seconds on a very busy machine, with three members and 24 pgbench clients. "Before" is
a release build of 0773710, and "after" a development build that has other changes too, so take them as rough.

| Workload | Before | After |
|---|--:|--:|
| Half hours at random times, with no `=` column: commits a second | 1,690 | 8,130 |
| Inserts, updates and deletes of random legs of 20 seats: transactions that failed | 1.8% | 0.5% |

## Two kinds of lock that excluded less than they said

**`LOCK TABLE`** claimed nothing below `SHARE` mode, nor for a view or a partitioned parent. We had thought of it as a way to keep out
writers, but applications use it as a mutex, and five pairs of conflicting locks each sold a seat twice. Now every mode claims
every relation that it locks. A key for each pair of modes would be exact. We use the table's key and one more, so `SHARE` conflicts
with itself and with `ROW SHARE` across members, which costs a needless `40001`.
At first the weak modes claimed at once. That turned a reader into a write set that could lose, and `pg_dump`, which locks table after table,
claimed each again for every later one. Now they claim at commit, and only if the transaction has something else to certify.

**A transaction's advisory lock** ended at the hand-off, because its claim makes a stale holder lose. That protects a holder who reads and writes
in one transaction. The next holder could read in one and write in another, and see nothing of a commit that was still being decided.
The window had been one commit long, and jobs made it seconds. The hold now passes to the write set, and ends with the verdict. Neither
change touches a sale that takes no such lock.
