# Long work is not run again in silence

The gateway runs a loser again, up to twenty times, if its client has seen nothing. That is right for a sale. For an index build
that lost after a minute, it meant twenty minutes of silence and then an error.

A limit on elapsed time would be wrong too: a sale that waited ten minutes behind a table lock has done nothing, and is just what should be run again.
We considered sampling `pg_stat_activity` for lock waits, which needs a timer and a query, and misses waits for the member. Instead the
gateway reads the backend's processor clock, from the moment that a statement has run for 50 ms. A sale never gets that far, and pays one branch.

- After five seconds of processor time, over all attempts, the client gets its `40001`. The limit is not lower because a batch is
  given a fence only on its second attempt, and one that takes a second or two should still succeed by itself.
- An attempt that lasted a second is announced with a `NOTICE`, whatever it did. That covers what the clock misses: sleeping, waiting for a
  disk, and parallel workers.

**What that broke.** `pg_restore --jobs` builds several indexes of one table at once. Each claims the table, so all but one lost after
their work was done, and only the silent rerun had hidden it. Now a statement that finds an older fence or a job on its table waits before it
starts. That wait is outside PostgreSQL's deadlock detector, so it is only for a transaction that holds nothing yet.
