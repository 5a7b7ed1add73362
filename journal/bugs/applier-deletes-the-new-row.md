# An applier deleted the new sale under an `interval` or `jsonb` key

**State:** mended

**Scripts:** `applier-deletes-the-new-sale-under-an-interval-or-jsonb-key.py`

**Found by** an independent test of row locks. `b3742c03` did not show it, probably because its inserts claimed more, and so were late too.

**How it showed.** A booking was updated, deleted and inserted again in three commits. A member that applied batches side by side deleted the new row and kept the old. It stayed online, and lacked 286 of 1,200 confirmed sales after a restart.

**Cause.** Under a primary key whose comparison we do not know, a delete and an insert have no claims that conflict. So the insert was applied early, ahead of the delete. But appliers find rows by that key, and took the first of the two.

**Fix.** A batch comes to its applier in the log's order. No write set with such a table overtakes a late one, and neither does any after it. That holds for logs that are already written too.

**Test.** `transactions::commits::a_member_that_catches_up_deletes_no_new_row_for_an_old_one_under_an_interval_key`.

**Cost.** Batches with such tables overlap less. A member that already differs is not repaired: `interlock check` names it.

**Options.** A claim for the order alone would have met jobs' reservations, and left old logs as they were. To apply each such write set alone would have slowed all tables.
