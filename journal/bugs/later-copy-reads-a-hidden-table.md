# A later statement used a table or a sequence that was hidden

**State:** mended

**Scripts:** `later-copy-reads-a-table-that-is-hidden.py`

**Found by** an independent test of schema changes (K344).

**How it showed.** In a query string on a member that was behind, `CREATE TABLE AS`, `DECLARE`, `EXPLAIN ANALYZE` and `nextval` used the old object after a new one had taken its name.

**Cause.** [The last mend](later-statement-misses-a-new-name.md) looked only behind a query's own barrier, and only at its range table.

**Fix.** A utility statement's barrier is followed by the same check of the query within it. Both go by all the relations that a statement depends on, also as constants.

**Test.** `transactions::reads::no_later_statement_of_any_kind_uses_a_table_or_a_sequence_that_is_hidden`.

**Cost.** A later statement that names a sequence and no table now passes a barrier, unless it is a trigger's.
