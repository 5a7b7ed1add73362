# psqlODBC now and then reports a conflict as `25P02`

**State:** open

**Scripts:** none. The run with real drivers met it once in 2,290 sales.

**How it showed.** A statement failed with `25P02`, and the program had been told of no earlier error. Nothing was stored, and a `COMMIT` would have failed with `40001`.

**Cause.** The first time that a connection returns a table's column, psqlODBC reads the catalogs about it, and ignores an error. If the transaction has just been pre-empted,
that query takes the `40001`. We saw that in the driver's own trace, once in 40,000 contended transactions without any fault. The audit's case left no trace, so this is its likely cause.

**Tried.** Nothing was built. The gateway cannot answer such a query in a lost transaction, as it does [housekeeping](driver-confirms-a-lost-sale.md). It could repeat `40001` in place of `25P02`
until the block ends, which is not what PostgreSQL does, and must first be tried with the drivers that act on `25P02`.

**Test.** `open::commit_replies`. It sends such a query by hand, since the driver cannot be stopped between its two.

**What to avoid.** With ODBC, roll back and retry after `25P02` as you do after `40001`.
