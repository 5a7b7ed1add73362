# Two transactions committed unseen by each other, where PostgreSQL makes one wait

**State:** mended

**Scripts:** `locks-that-leave-no-claim-let-both-commit.py`

**How it showed.** A line was closed for having no bookings, and had one.

**Cause.** Three of PostgreSQL's locks became no claim: that of a key which is changed and changed back, that of `REINDEX` in a transaction, and
likewise that of `ANALYZE`.

**Fix.** Every version that changed a key claims its row `FOR UPDATE`. `REINDEX` and `ANALYZE` claim their locks as `LOCK TABLE` does, if the
transaction is handed off. One that changes nothing else still commits on its member, since a hand-off would undo the rebuild.

**Test.** `a_lock_that_leaves_no_change_behind_is_claimed_all_the_same`, in `transactions/snapshots.rs`.

**Cost.** Of two concurrent writers that both `ANALYZE` one table within their transactions, one gets `40001`.

**Independent attack.** Keys changed and changed back by `DELETE` and `INSERT`, an upsert, `MERGE`, across a savepoint and across a cut; `REINDEX` in a savepoint and a
`DO`; `CLUSTER`. With locking on and off, both never committed. They did beside `REINDEX INDEX` of the parent's other index, which a foreign key's check needs only for planning.
