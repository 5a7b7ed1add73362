# An insert whose duplicate had gone went on without its locks

**State:** mended

**Scripts:** none. `interlock verify` failed one run of two, with no fault.

**Found by:** the search for the causes of unsteady tests.

**How it showed.** An insert found its code taken, another transaction deleted that row, and the insert succeeded. A third then inserted an overlapping range without waiting, and its `COMMIT` got `40001`.

**Cause.** An insert asks for no lock past an index in which it is sure to fail. The delete was applied between its last look and the index's own check.

**Fix.** It owes those locks. An error drops the debt, and otherwise it is settled before the query ends.

**Other option.** Taking all locks first has a duplicate wait, or deadlock, where PostgreSQL fails it at once.

**Test.** `transactions::moving_rows::an_insert_whose_duplicate_goes_at_the_last_moment_locks_its_other_values`.

**Cost.** None.
