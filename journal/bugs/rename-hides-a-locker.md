# A rename or a new primary key let an older writer pass one who had locked the row

**State:** mended

**Scripts:** `writer-passes-a-locker-across-a-rename.py`

**Found by** the independent check of recorded histories, with seed 28. `b3742c03` does not have it in the default mode. The fix's test showed it at REPEATABLE READ and in the optimistic mode too.

**How it showed.** Bob saw no booking. Ann locked the seat, booked it in another table and committed, and the seats' table was renamed. Bob then updated the seat and booked it too. D70 promises `40001`, though PostgreSQL gives none.

**Cause.** Her claim is under the row's former key, and a lock leaves no version. `b3742c03` failed every write of the default mode after such a change. `60d38799` narrowed that, and overlooked lockers.

**Fix.** A commit that has locked a row against updates, and not written it, sends a stream without rows. The appliers note its position for that table, and take no lock for it. In every mode, an update or a delete loses if such a commit and a change of keys have both come since its start.

**Test.** `transactions::first_writer::no_schema_change_hides_one_who_has_only_locked_a_row`.

**Cost.** Such a commit carries its table's name, which each member looks up. 0.5 MB of shared memory. The writer also loses if the locked row was [another one](rekeyed-table-fails-an-innocent-write.md).

**Options.** The condition of `b3742c03` would have brought back K67. To ask the certifier about the former key needs each table's former names and columns, and a key whose type has changed cannot be worked out from the new row.

**Independent attack.** `DROP INDEX CONCURRENTLY` still hid a locker in a table without a primary key, so there any schema change of the table now counts. And the new check failed the `COMMIT` of a deferred trigger, which is now spared, as it is without a rename. Both have their tests in that module.
