# A stale save passed the first-writer rule

**State:** mended

**Scripts:** `stale-save-gets-past-the-first-writer-rule` (K131), `upsert-forgets-its-claims-when-an-index-function-catches-an-error` (K132).

**Found by:** an independent test of transactions and conflicts, and an independent review of the design.

**How it showed.** An upsert brought back a booking that another had canceled meanwhile, under a primary key with `interval` or `jsonb`, or beside an index on a safe cast. `TRUNCATE; INSERT` wiped a sale in a table without a primary key.

**Cause.** Only a primary key of an exact comparison was checked from the start, and `TRUNCATE` counted as no write. The abort of any subtransaction, even one within an index's function, made a speculative insert forget its claims.

**Fix.** Whoever removes such a key leaves a claim, which the next insert of that value asks about. In a table without a row key, an insert loses after a `TRUNCATE` that has wiped what another wrote since the start, if its transaction had used the table.
Speculative inserts are kept on a stack, each with its subtransaction and with all that was worked out for it.

**Tried and failed.** We first had the `TRUNCATE` itself lose. A migration that copies a busy table and empties it then starved, since a closed table opens just before its guest locks it.

**Other option.** Going by the key's bytes is exact for `tsvector`, but misses `'1 day'` against `'24 hours'`.

**Test.** In `transactions::unkeyed_rows`: `a_value_that_another_has_deleted_*` and `rows_that_are_written_back_*`. `transactions::commits::an_upsert_keeps_its_claims_although_an_index_catches_an_error`.

**Cost.** Under a primary key of a wholly unknown comparison, such as `tsvector`, an insert loses to the delete of any row since its start. A transaction that reads a busy table and then truncates it must lock it first.

**Found afterwards,** by the assertion at the hand-off: an insert that was taken back released a lock on which a write by its index's function relied. It now keeps its locks if any operation came in between.
`ddl::nesting::an_insert_that_on_conflict_takes_back_is_no_uncaptured_write` fails without that.
