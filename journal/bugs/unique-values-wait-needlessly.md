# A unique value is waited for where PostgreSQL would not wait

**State:** open

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, in four cases. Each wait can close a cycle, and then one transaction gets `40P01`. No data is lost.

- A value of a `DEFERRABLE` constraint is waited for when it is written, and not at the commit, if that is a primary key or an exclusion constraint, or if the table has no primary key. So is a deferrable value that is given up while another has written a duplicate of it.
- A row's values in all indexes are waited for before the first is checked, so `23505` may come late. That is left for `UPDATE`, `COPY` and `ON CONFLICT`, for a duplicate in a partial or computed index or in a column that was just drawn from a sequence, and for one that commits during the wait.
- An `UPDATE` that waits for its row asks for the unique values of the version that it saw, old and new, with the row's lock. If the holder commits another version, it keeps them
  until its transaction ends, though it writes other values or none. So after `SET code = code + 10` has waited behind a change from 1 to 2, an insert of 11 waits. A deleted row's values go back.
  An independent test of lanes saw this, and it has no test yet.
- Under a comparison that we do not know, as that of `tsvector`, a new value waits for every transaction that has written another.

**Cause.** Values are locked before the heap is called, and those that we cannot tell apart share one lock.

**Fix.** [Deferrable unique constraints beside a primary key, and deletes under an unknown comparison](deferred-value-waits-too-soon.md) are mended, and so is [a plain `INSERT` of a duplicate](duplicate-waits-for-a-later-index.md). The cases above are not.

**Test.** `open::read_committed`, for the first and the last case.

**Cost.** None.

**Tried and failed.** Putting a value off was built for tables without a primary key too. There a row is claimed by its unique columns, so it clashes with its rival's row: under contention 5% of
transactions got `40001`, against 0.2% before, even with the claims on its own versions left out. That part was taken out again. A deferrable primary key is its row's claim in the same way.
A delete that took no lock would give `23505` to a check that should have waited.
Two uncommitted values of an unknown comparison lie on different members, where nothing can compare them. Nothing was built for exclusion constraints.

**What to avoid.** Retry after `40P01`. Defer a constraint only if you need to, and choose keys of common types.

**Independent attack.** Two more cases came from random schedules, and [are mended](commit-loses-over-a-unique-value.md). Under an unknown comparison, the commit of any update waits for those who have written a new value, and can get `40P01` there.
And a transaction that wrote a duplicate of a deferrable value and took it back gets `40001`, if another has updated that value's row meanwhile.
A row also keeps its other values while it waits for one, which can give an upsert `40P01` (`waiting-upsert-holds-its-other-key.py`).
