# A reference to an object that had just been dropped made a commit that no member could apply

**State:** mended

**Scripts:** `reference-to-a-newly-dropped-table-stops-all-writes.py`

**Found by** an independent test of the appliers. `b3742c03` refused the transaction with `0A000`.

**How it showed.** A transaction names a table in a `regclass` column of a table without a key. Another drops that table. The first makes a cut, updates its row, and commits.
The commit was voided. With a member down, all writes stopped until an operator did that.

**Cause.** The first cut sent the reference as `9999`, but the transaction's own row kept the OID. The next cut knew that row by the object's epitaph, so the appliers missed it.
We suspected the same of unique keys, but those may not have such a type.

**Fix.** A transaction whose cuts would spell one object in both ways gets `40001` (`data/values/names.rs`).

**Rejected.** Sending `9999` only in the last cut would also fail transactions that never touch the row again. Refusing every such reference fails the `COMMIT` of a sale that only writes an audit row.

**Cost.** That `40001` at first came at the `COMMIT`. Now the statement that updates or deletes the row gets it (`data::early_refusals`).
By reading, it still comes at the `COMMIT` if the drop follows the last statement, and the transaction has both stored the reference and changed an older row that is known by it.

**Test.** `ddl::commits::no_row_is_known_by_an_object_that_was_dropped_before_the_row_was_sent`.
