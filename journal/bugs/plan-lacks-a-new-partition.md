# A later statement misses the rows of a new partition

**State:** mended

**Scripts:** `later-statement-misses-the-rows-of-a-new-partition.py`

**Found by** an independent test of locks and barriers. It came with `2c99bdbf`.

**How it showed.** A transaction attached a partition and moved a booking into it. A function on a member that was a little behind then counted no booking, and sold the seat again.

**Cause.** A later statement passes its barrier when it starts, and so after it has its plan. Its snapshot then moved past the `ATTACH`, which holds up no reader.

**Fix.** Appliers record which tables may have got a child. If a snapshot moves past that, the client's statement is planned again, and a function's gets `40001`. A `SELECT ... FOR` is not run a second time past it either.

**Test.** `transactions::reads::a_later_statement_does_not_miss_a_row_that_has_moved_to_a_new_partition`.

**That `40001` failed the `COMMIT`** if the query was a deferred check, and the `ATTACH` arrived during its barrier. So a function's query on a parent table is now kept with its plan, and is planned again too (`claims/kept_queries.rs`). The test is `ddl::new_partitions`.

**Cost.** A copy of the query in each such plan.

**Independent attack.** The first version took any weak schema change of a parent for a new child, and so a `COMMENT` failed a `COMMIT`. The test is `a_comment_on_a_partitioned_table_fails_no_statement_of_a_function`.
