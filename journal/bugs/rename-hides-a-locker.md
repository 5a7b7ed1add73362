# A rename or a new primary key lets an older writer pass one who locked the row

**State:** open

**Scripts:** `writer-passes-a-locker-across-a-rename.py`

**Found by** the independent check of recorded histories, with seed 28. `b3742c03` does not have it.

**How it showed.** Bob saw no booking. Ann locked the seat, booked it in another table and committed, and the seats' table was renamed. Bob then updated the seat and booked it too. D70 promises `40001`, though PostgreSQL gives none.

**Cause.** Her claim is under the row's former key, and a lock leaves no version. `b3742c03` failed every write after such a change. `60d38799` narrowed that, and overlooked lockers.

**Fix.** None yet. The old condition in `check_keying` would mend it, and bring back K67. Better, the writer could ask about the former key, or appliers could record the last locker of each table.

**Test.** `open::schema::a_rename_does_not_hide_one_who_has_only_locked_a_row`.

**Cost.** None.
