# A rename beside a rewrite stopped a member that was away

**State:** mended

**Scripts:** none. It was found by reading, in a search for [a replay that failed once](../change-feed.md#a-replay-that-failed-once), and then shown on `498a427d`, without a slot.

**How it showed.** One session added a generated column to a table with a `regclass` value. While that job was being tried, another renamed the object that the value named.
Both committed, the rename first. A third member had been down. It could not replay the rewrite, which "leaves table different on each member". If the rename came before the trials, the rewrite's `COMMIT` failed instead.

**Cause.** A digest of rows spells the objects that they name. Rows in a write set claim such names, and a digest did not.

**Fix.** It claims them too.

**Test.** `ddl::user_code::an_object_keeps_its_name_while_a_rewrite_of_rows_that_name_it_is_open`.

**Cost.** Such a rename or drop waits for the rewrite's transaction.
