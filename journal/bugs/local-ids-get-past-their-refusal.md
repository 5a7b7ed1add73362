# A `ctid` or a transaction id from another member could get past its refusal

**State:** mended

**Scripts:** none

**Found by** the author of [the refusal](../local-ids.md), by reading.

**How it showed.** A `ctid` that was read on one member can name another row on the next. Using it was refused, unless the transaction had itself selected that table's `ctid`s, even of no row. Then it found whichever row was there.

There were more ways:

- An SQL function that the planner inlined was not checked for a `ctid` parameter, nor for `xmax`, `cmin` and `cmax`.
- An address was not checked in a trigger, or if it came from a function, a temporary table, or a comparison with a view's `ctid::text`.
- With `jit = on`, a compiled query called PostgreSQL's own built-in functions in place of our wrappers. `pg_backend_pid()` gave the backend's real pid.

**Cause.** The check knew which tables' addresses a transaction had selected, and not which addresses. Compiled code finds a function by its symbol.

**Fix.** [Each address that is given out is recorded](../local-ids.md#which-addresses-a-transaction-was-given), and each that comes in is checked. A plan with a system column has no function inlined in its `FROM`.
A plan that calls a wrapped function is not compiled.

**Test.** `data::local_ids::a_ctid_from_another_member_is_refused_whatever_else_the_transaction_has_read`, and the five after it.

**Cost.** A range of pages with made-up bounds is now refused even after a read of that table's addresses, unless a snapshot is exported.

**A limit.** A client can read a transaction id in a transaction that writes nothing, and store it in a later one. That cannot be told from storing any other number, and monitoring needs the read. Someone else has checked this.
