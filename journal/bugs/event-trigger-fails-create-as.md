# With a DDL audit, every CREATE TABLE AS failed

**State:** mended

**Scripts:** `event-trigger-row-precedes-its-table-and-fails-create-as.py`

**How it showed.** `42P01` at the commit: the table that it creates "does not exist".

**Cause.** Attaching capture made a cut, so the trigger's row, which names the table, went into the write set ahead of the `CREATE`.

**Fix.** Capture is attached as part of the statement, with no cut in between.

**Test.** `ddl::local_state::a_row_of_an_event_trigger_can_name_the_table_that_a_query_has_made`.

**Cost.** None.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
