# A row that named a dropped table could not be deleted by its key

**State:** mended

**Scripts:** `row-that-names-a-dropped-table-cannot-be-deleted.py`

**How it showed.** Once two tables of a registry had been dropped, changing either row by itself gave `0A000`.

**Cause.** A `reg*` value travels by its name, and a dropped object has none.

**Fix.** Each member notes in `interlock.dropped`, under its own OID, a hash of the object's last name and of when the origin dropped it. The row is found by that.

**Test.** `data::values::rows_that_differ_only_in_dropped_objects_…`. `a_row_that_refers_to_a_dropped_object_is_never_taken_for_another` had asserted the refusal. It now asserts that
the right row changes on every member, and the new test keeps a case of the refusal.

**Cost.** A new table. In a database with a column that can refer to objects, it keeps a small row for every object that is ever dropped. Objects that were dropped before this change are still not told apart, and get the same refusal.

**Independent attack.** Overloads, concurrent drops and two drops of one name in one message were still refused, and [are mended](dropped-objects-of-one-name.md). The changed test was rightly changed: it had asserted
this very bug, and now checks the row on every member. It no longer deletes one of two such rows, which its neighbour does. `interlock.dropped` still only grows.
