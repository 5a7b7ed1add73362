# Equal rows

## The problem

A table without a key held 100 identical tickets. One buyer locked one, and the next, with `SKIP LOCKED`, was told that none was left.
A row's lock and its claim were a hash of its values, so all 100 were one row. Our tests of such tables had only had rows that differ.
The same held for rows whose only unique column is null, which shared their reference key even if they differed elsewhere.

## Options

| Option | |
|---|---|
| Make `SKIP LOCKED` wait in such a table | Right, but a queue whose rows differ would lose what it asked for. |
| A hidden key in each row | It needs a column that users would see, or a map beside the heap that survives `VACUUM FULL` and a state transfer. |
| Skip one twin, and take the next without a lock | Three tokens would go to any number of holders. |
| Count the twins when a lock is refused | Without an index that is a scan of the table for each skipped row, also where no two are equal. |
| **Count the twins that the query itself meets** | Chosen. The k-th may take any number below k, and a table without twins never notices. |

## What we got wrong on paper

- **"The k-th twin takes lock k."** Numbers and places do not correspond. The free number may come up at a row that this member has locked, after the
  free row has been passed. So the heap's wrapper may lock a row that was skipped earlier, and has PostgreSQL recheck it as after an update.
- **"Claims on different numbers keep the count."** Of two rows, one transaction holds number 1. Two others take number 0 in turn, and commit. The first
  conflicts with neither, and its applier finds no row, on every member. So the set is claimed too.
- **"Then all buyers conflict again."** Only if that claim is checked from the snapshot. A row that is still locked in the heap at the cut proves that all commits so far
  have left it alone, so the claim starts there. A short lock on the set then orders the commits.
- **A holder must not count twice.** A member can apply a commit before the lock manager has read it, and would then find the row gone and its number still held.
  So a request that skips says what its backend may have seen, and the manager answers once it has read that far.
- An applier that only looked for a free twin would race the next buyer, since both want the first. It locks the one that it chooses.

A review then found a way to lose the claim on the set. It waits in a list until the end of the cut, and every rollback of a subtransaction emptied that list. But the cut
computes index entries, and a function there may catch an error. The commit then missed its row on every member, and all writes waited until it was voided.

## What it gives

These figures are from [the work that was set aside](set-aside-work.md), where this was written.
Twelve clients on three members sold 2,000 tickets, on six cores of a busy machine. Single runs; none left a ticket unsold.

| Locking | A sale is | Sales a second | `40001` |
|---|---|--:|--:|
| Off | One statement | 1,650 | 0 |
| Off | Four | 350 | 0 |
| On | One statement | 660 | 0 |
| On | Four | 380 | 3 |

The gateway may have retried some. Ten sales of 200 gave 33 errors in the last row, so they come at the end of a sale: the set has shrunk below the numbers that
are held, too many are granted, and an applier takes a holder's row. An exact count would need the lock manager to know of sets, which we did not think worth it.

**The cost,** only in tables without a primary key: one more claim for each row, one more round trip at the commit with locking on or after `SKIP LOCKED`, and a round trip for
each row that `SKIP LOCKED` skips, where it passed many in one.
