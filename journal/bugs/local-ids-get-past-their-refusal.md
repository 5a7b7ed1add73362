# A `ctid` or a transaction id from another member can get past its refusal

**State:** open

**Scripts:** none

**Found by** the author of [the refusal](../local-ids.md), by reading.

**How it shows.** A `ctid` that was read on one member can name another row on the next. Using it is refused, unless the transaction has itself selected that table's `ctid`s, even of no row. Then it finds whichever row is there.

Two more ways were seen by reading only:

- An SQL function that the planner inlines is not checked for a `ctid` parameter, nor for `xmax`, `cmin` and `cmax`.
- A client can read a transaction id in a transaction that writes nothing, and store it in a later one.

**Cause.** The check knows which tables' addresses a transaction has selected, and not which addresses.

**Considered, and not built.** Recording each address that is returned would close the first way, at a cost for each row. The last cannot be told from storing any other number.

**Test.** `open::local_ids::a_ctid_from_another_member_is_refused_whatever_else_the_transaction_has_read` is expected to fail.

## What to avoid

Keep no `ctid` and no transaction id beyond the transaction that read it. Use the primary key, and `interlock.transaction_id()`.
