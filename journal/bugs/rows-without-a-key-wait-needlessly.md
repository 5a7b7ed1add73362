# In a table without any unique index, two kinds of statement wait where PostgreSQL's do not

**State:** open

**Scripts:** the last two cases of `statements-wait-and-deadlock-where-postgres-would-not.py`

**How it showed.** With locking on, an `UPDATE` waits for `FOR KEY SHARE`. And of two equal rows, the second cannot be locked while the first is, unless by `SKIP LOCKED`.
Such a wait can close a cycle, and then one transaction gets `40P01`. No data is lost.
For the same reason `FOR KEY SHARE SKIP LOCKED` skips such a row while it is being updated, and `NOWAIT` fails. So it is for a row whose unique columns are null.

**Cause.** Such a row is known to other members only by its values. An update gives it another identity, and equal rows have none of their own.

**Fix.** None.

**Test.** `open::read_committed`.

**Cost.** None.

**Tried and failed,** on paper. If the update did not wait, a later `DELETE` of the new version would not find the lock, and would commit under its holder. If a locker
took any equal row that is free, two who run `LIMIT 1 FOR UPDATE` would both go on, where PostgreSQL makes one wait. Numbering rows by their place takes a scan of
the table for each lock, and places differ between members. The first two would turn a needless wait into a broken lock. The cure is a hidden key in every row.

**What to avoid.** Give a primary key to every table whose rows you lock. To take one of several equal rows, use `SKIP LOCKED`.

**Independent attack.** [Random schedules](../random-schedules.md) showed the skipped row, which is a wrong answer. No other fix was found.
