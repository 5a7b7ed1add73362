# psqlODBC now and then reported a conflict as `25P02`

**State:** mended

**Scripts:** none. The run with real drivers met it once in 2,290 sales.

**How it showed.** A statement failed with `25P02`, and the program had been told of no earlier error. Nothing was stored.

**Cause.** The first time that a connection returns a table's column, psqlODBC reads the catalogs about it, and ignores an error. If the transaction had just been pre-empted,
that query took the `40001`. We saw that in the driver's own trace, once in 40,000 contended transactions without any fault. The audit's case left no trace, so this is its likely cause.
If the query found the transaction's locks gone, the block failed in its backend, and a `COMMIT` then got the tag `ROLLBACK`, which drivers take for success.

**Fix.** The gateway cannot answer such a query in a lost transaction, as it does [housekeeping](driver-confirms-a-lost-sale.md). But no driver writes by itself. So in a block that the gateway has rolled back,
`40001`, `25006`, `57P03` or `53000` is repeated until an `INSERT`, `UPDATE`, `DELETE`, `MERGE` or `COPY` has had it, and only then comes `25P02`.
If the extension gives one of them to `SHOW` or to a query that names a catalog, the gateway rolls the block back.

**Tests.** In `clients/losers.rs`: `a_program_hears_of_a_conflict_that_its_drivers_own_query_has_met` and `a_commit_fails_after_a_drivers_own_query_has_found_its_locks_gone`.
They send the query by hand, since the driver cannot be stopped between its two. `a_preempted_transaction_fails_at_its_next_statement_for_good` asserted `25P02` after
only a read had been told, which was this bug. It now first asserts `40001` for a write, and then the same `25P02`.

Three psqlODBC clients that read a new table in each contended transaction got `25P02` in 2 of 29 losses before, and in none of 28 after. The run with 17 drivers found no wrong answer
in any of its three modes. Its control on plain PostgreSQL lost one sale of Postgres.js 3.4.7, which confirms falsely if its connection dies between Execute and Sync.

**Cost.** A program that goes on after such an error to a read gets it again, where PostgreSQL says `25P02`.

**Independent attack.** 1,500 blocks lost their row at a random moment, amid reads, writes, housekeeping and nine ways of committing. In none did the answer to the `COMMIT` differ from what was stored, or `25P02` come first.
Of 17 messages sent after a block's locks had gone, `select current_schema()`, which psqlODBC also sends by itself, still left the `COMMIT` its tag `ROLLBACK`. It now counts as a driver's query, and the second test has that case.
A `SHOW` by the extended protocol, or a query of `information_schema`, fails there like any statement of the program's: we know of no driver that ignores those errors.
The changed test keeps all its assertions and has one more. Its old order did assert the bug.
