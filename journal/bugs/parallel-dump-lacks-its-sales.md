# `pg_dump --jobs` succeeded without a table's rows

**State:** mended

**Scripts:** `parallel-dump-succeeds-without-its-sales.py`

**Found by** an independent test of the operator's tools. `b3742c03` has it too.

**How it showed.** The dump's member was cut off for some seconds, while a migration renamed a table and created an empty namesake. The dump had none of its 1,000 sales, and exited with 0.

**Cause.** Only the dump's leader holds table locks. Its member rolled it back, and it sent no further statement that could have failed. The workers read the new table with the old snapshot.

**Fix.** A transaction with an imported snapshot gets `40001` for a table that was created, redefined or renamed since, even if its rows are unchanged. We first spared new tables, and an independent test then swapped two schemas (`parallel-dump-misses-a-swap-of-schemas.py`).

**Test.** `data::local_ids::a_worker_of_a_dump_does_not_take_an_empty_namesake_for_its_table`.

**Cost.** A program that shares a snapshot and locks no tables now meets that error on quiet tables too.
