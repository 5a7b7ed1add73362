# A sale that had committed got an error which said that it had not

**State:** mended

**Scripts:** restart-denies-a-commit.py, moved-session-books-a-sale-twice.py, overload-denies-a-sale-that-asyncpg-has-committed.py,
pool-reset-denies-a-commit-on-a-member-that-is-cut-off.py

**How it showed.** A restart gave `57P01` to every JDBC client whose commit stood, and so did load balancing. asyncpg's and SQLAlchemy's pools raised
`53000`, `57P03` or `25006` for a sale that was stored. A program that believes that books the seat again.

**Cause.** Nothing remembered that a commit had yet to get its ReadyForQuery, so its Sync passed for a new transaction. So did the query with which a pool resets a connection.

**Fix.** The conversation remembers a commit, or an unknown outcome, until ReadyForQuery. Until then it is not drained, moved or shed, and any other end says `08007`.
A query that only resets the session (`sql::only_resets`) is not shed, moved or drained, and goes ahead if its barrier fails. It does not count as the connection's first read.
An eviction between a `COMMIT` that ran in the backend and its Sync gave `40001`, and now gives no error.

**Tests.** `an_eviction_between_a_commit_in_the_backend_and_its_sync_denies_nothing`, `no_way_of_closing_denies_a_commit_whose_sync_is_still_to_come`, `a_reset_is_neither_shed_nor_sent_away_and_does_not_count_as_the_first_read`,
`a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write`. `a_session_that_is_terminated_while_in_doubt_is_not_told_that_nothing_has_committed`
is carried over from b1fc1ab, which mended the case of the Sync.

**Cost.** In an overload a reset, a lone `SET`, and the rest of a pipeline that has committed something wait for a backend for as long as it takes.
An idle connection is still closed at the end of a shutdown, and a reset can meet that, as on PostgreSQL.

**Independent attack.** asyncpg's reset and `DISCARD ALL` passed on a member that was cut off, with synchronized reads, temporary tables and `LISTEN`. Reading `sql::only_resets` found no text that it misreads.
A shutdown, and a lost advisory lock, [still denied a commit](shutdown-denies-a-commit-to-a-pool.md).
