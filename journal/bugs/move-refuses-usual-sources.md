# A move refused usual URLs, and could not finish from a group

**State:** mended

**Scripts:** `move-in-refuses-usual-urls.sh`, `move-in-cannot-finish-from-a-group.sh`

**Found by** an independent trial of `move-in`, and a review of what it assumes.

**How it showed.** `sslmode=verify-full` was "not valid", and a list of hosts failed after the move had begun. From a group, `--finish` failed at `pg_logical_emit_message`. A `transaction_timeout` ended it too.

**Cause.** tokio-postgres knows only some of libpq's keywords. Our replication connection knew one TCP host. A group refuses logical messages.

**Fix.** The command reads the URL itself, and verifies certificates as libpq's modes do. It settles on one host of the old server at the start, since the copy's snapshot serves only there. A group's end of commits is its `pg_current_wal_lsn()`, read synchronized, and its waiting writers are in `interlock.locks`. Timeouts that only some versions have are turned off after the login.

**Test.** `feed::moving_in::it_logs_in_to_the_old_server_by_password_and_tls`, `feed::moving_in::it_finds_the_old_server_among_several_hosts`, `feed::moving_in::one_group_moves_into_another`, `feed::moving_in::a_writer_that_waits_on_another_member_of_the_old_group_stops_the_finish`. None covers the timeouts.

**Cost.** Without an `sslmode`, TLS is now used if it is offered.
