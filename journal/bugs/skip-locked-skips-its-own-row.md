# `SKIP LOCKED` skipped a row that its own transaction had written

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking off, a transaction updated a seat, asked for it with `SKIP LOCKED`, got nothing, and committed. `NOWAIT` failed.

**Cause.** Writers take no lock, so a client of another member could hold the row's.

**Fix.** A refused lock is done without if the newest version is the transaction's own. The claims let only one of the two commit, as before.

**Test.** `transactions::as_postgresql::a_transaction_does_not_skip_a_row_that_it_has_written_itself`.

**Cost.** None.

**What remained.** A row that it had only referred to by a foreign key was [still skipped](skip-locked-skips-a-row-it-refers-to.md) while another member's client held it.

**Independent attack.** A transaction asked again for equal rows that it held, also through a cursor that updates them and after a savepoint. With locking on and off it got what PostgreSQL gives, or `40001`.
