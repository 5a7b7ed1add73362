# `interlock check` stopped all sales for 5 s, and never passed, on many partitions

**State:** mended

**Scripts:** `check-stops-all-sales-and-never-passes-on-many-partitions.py`

**Found by** an independent test of the operator's tools.

**How it showed.** With 11,700 tables no member sold for over 3 s. With 21,900 the pause reached its limit of 5 s, and the check failed each time.

**Cause.** Each member locked every table and digested the whole schema while its applier waited at the mark.

**Fix.** At the mark a member takes its snapshot, and reads the sequences. The applier then waits for the schema's digest for 100 ms at most. A digest that has taken longer counts only if no schema change has been applied since the mark.

**Test.** `operations::operator::check_lets_commits_pass_while_it_digests_the_schema_and_ends_if_that_changes`.

**Cost.** On a large schema, any schema change during those first seconds ends a check, and not only one that meets its locks. The pause still grows with the number of sequences.
