# Drivers confirmed sales that had lost, and were not stored

**State:** mended

**Scripts:** commit-succeeds-after-an-ignored-deallocate.py, django-confirms-a-sale-that-it-rolled-back.py, django-loses-a-sale-with-locking-on.py,
empty-query-confirms-a-lost-write.py, jdbc-commit-succeeds-after-autosave-caught-a-conflict.py, jdbc-rollback-throws-with-autosave.py,
odbc-confirms-a-lost-sale.py, perl-commits-a-payment-without-its-booking.py, psycopg-is-stuck-after-a-savepoint-fails.py

**How it showed.** Under contention Django, psycopg 3, PDO and DBD::Pg lost from 0.1 to 6% of the sales that they confirmed, or stored half of one.

**Cause.** When the gateway had rolled a transaction back, its error went to whatever message came next. Drivers send savepoint commands,
`DEALLOCATE` and pings by themselves, and ignore their errors. They then sent `ROLLBACK` in silence, or took `COMMIT`'s tag `ROLLBACK` for success.

**Fix.** `conversation/housekeeping.rs`. In such a block those statements succeed, alone or in a string, by either protocol, and also if one was
in flight or could not get its barrier or its backend. The error waits for a real statement, is due again after `ROLLBACK TO`, and always fails the `COMMIT`.
`DEALLOCATE` and `CLOSE` take effect, also on a pinned backend. An empty query no longer confirms an implicit transaction that has lost.

**Tests.** `clients/losers.rs`, with six real drivers, and `housekeeping_that_is_hit_by_a_preemption_succeeds_and_the_commit_fails`.
`a_preempted_transaction_fails_at_its_next_statement_for_good` asserted that `ROLLBACK TO` fails and that `COMMIT` then says `ROLLBACK`, which was the bug.
It now asserts that the next statement and the `COMMIT` fail.

**Cost.** None in speed. In a lost transaction a savepoint's or a cursor's name is not checked. `make test` needs PHP, DBD::Pg and ODBC.

**Independent attack.** Fifteen clients sent random transactions with savepoints, `DEALLOCATE`, `CLOSE` and empty queries, as strings and as pipelines with and without Flush, through a partition, a restart,
a freeze and schema changes, with locking off and on. Forty did so on three backends, with random cancels. No housekeeping failed, and what was stored agreed with every answer. A Close message in a lost transaction left a pinned backend's `PREPARE` or held cursor
in place, which is mended (`what_a_lost_transaction_closes_on_a_pinned_backend_is_gone`). Of several portals with housekeeping only the last is known, but the `COMMIT` fails all the same.
The old form of the changed test did assert the bug, and the new one is stricter. On an empty system, `scripts/install-packages` resolves to all that `clients/losers.rs` needs (checked with `apt-get --simulate`).

**A later attack.** Up to 40 clients sent random query strings and pipelines at two rows through small pools, with savepoints, chains, cancels and timeouts, and in two runs with `COPY`, suspended portals and several Syncs at once.
Locking was off or on, and in most runs members were stopped, killed, frozen and cut off. Each client worked out from its replies what had committed. Of over 120,000 sales none was lost, denied or stored twice.
A [`SAVEPOINT` could succeed in a failed block](savepoint-succeeds-in-a-failed-block.md).
