# A temporary row lost its reference to a table that the same transaction created

**State:** mended

**Scripts:** none. It was a documented difference.

**How it showed.** After the commit its `regclass` printed as `9999`, and equalled the table's no more.

**Cause.** The transaction is rolled back, and the table is made again with another OID. Temporary rows are kept as they were.

**Fix.** A refusal. The commit gets `0A000`, before anything has changed, if a temporary table that it wrote and keeps holds the OID of a permanent object that it created (`session/temporary/values.rs`).
That covers `oid` and the `reg*` types, also within arrays and composites. Programs rarely send this: a staging table that is dropped or emptied by the commit does not count.

**Test.** `clients::temporary::a_temporary_row_cannot_keep_the_oid_of_a_permanent_object_of_the_same_transaction`.

**Cost.** PostgreSQL commits such a transaction. One that creates permanent objects reads once more those of its temporary tables that have such a column.

**Not done.** Rewriting the rows and their index entries, which could happen only after the verdict, where no user's function may run. An OID that is cast to a number or kept by a client cannot be followed at all.

**Independent attack.** Twenty migrations were compared with plain PostgreSQL. The fix refused a temporary row that named a function, a view's rule or a trigger which the transaction had only replaced, and so kept its OID.
It also missed an `aclitem` of a new role. Both are mended, with `a_temporary_row_may_name_what_its_transaction_has_only_replaced` and `a_temporary_row_cannot_keep_a_privilege_of_a_role_of_the_same_transaction`.
An OID in a held cursor or in a plain number still goes stale. [differences.md](../../docs/differences.md) has always said that OIDs differ between a transaction and what it committed.
