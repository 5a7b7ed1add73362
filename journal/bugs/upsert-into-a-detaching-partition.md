# An upsert was acknowledged into a partition that was being detached

**State:** mended

**Scripts:** `upsert-is-acknowledged-into-a-detaching-partition.py`

**How it showed.** `ON CONFLICT` changed a row that no query of the parent shows. And a write to the partition by its name was refused after one to the parent.

**Cause.** Under snapshot isolation PostgreSQL routes to such a partition. Our check saw only inserted rows, and guessed from a lock that they had been routed.

**Fix.** The executor gets the list of partitions that `READ COMMITTED` would give it, so PostgreSQL raises the error (`rows/routing.rs`). The old check is kept for `COPY` into the parent alone.

**Test.** `ddl::local_state::no_kind_of_write_is_routed_to_a_partition_that_is_being_detached`.

**Cost.** A write to a partitioned table sets up its routing twice. That was not measured.

**Independent attack.** The script passes. With no detach pending, the new routing was tried with generic plans, pruning at run time, rows that move, writing CTEs, a cursor, a view, a trigger and `EXPLAIN`. Nothing failed.
