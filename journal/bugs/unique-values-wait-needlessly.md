# A unique value is waited for where PostgreSQL would not wait

**State:** open

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, in three cases. Each wait can close a cycle, and then one transaction gets `40P01`. No data is lost.

- A value of a `DEFERRABLE` constraint is waited for when it is written, and not at the commit.
- A row's values in all indexes are waited for before the first is checked, so `23505` may come late.
- Under a comparison that we do not know, as that of `tsvector`, a new value waits for every transaction that has inserted or deleted a row of the table. Two that each delete and then insert deadlock.

**Cause.** Values are locked before the heap is called, and those that we cannot tell apart share one lock.

**Fix.** None.

**Test.** `open::read_committed`, for the first and the last case.

**Cost.** None.

**Tried and failed,** on paper. PostgreSQL checks a deferred value at the commit only if it saw a rival at the insert, so a later lock would trade the wait for `40001`. A delete that took no lock on its value would give
`23505` to an insert that should have waited.

**What to avoid.** Retry after `40P01`. Defer a constraint only if you need to, and choose keys of common types.
