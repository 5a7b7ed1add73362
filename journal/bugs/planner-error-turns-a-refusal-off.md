# After a caught error in the planner, a transaction id is stored

**State:** mended

**Scripts:** `local-transaction-id-is-stored-after-a-caught-planner-error.py` (K176)

**Found by** an independent review of the design.

**How it showed.** After `SELECT 1 / 0` and `ROLLBACK TO`, `txid_current()` could be written to a table.

**Cause.** The error jumped over the reset of the flag that says that the planner runs. Two checks of tables and plans read that flag too.

**Fix.** The flag holds its subtransaction, and ends with that.

**Test.** `data::local_ids::a_transaction_id_is_still_refused_after_an_error_in_the_planner`, which failed on `b3742c03`.

**Cost.** None.
