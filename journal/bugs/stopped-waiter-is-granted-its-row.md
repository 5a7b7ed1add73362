# A waiter whose process was stopped was granted its row, and kept all writers from it

**State:** mended

**Scripts:** none

**Found by** recorded runs with faults at `a630f14d`, once in 28 runs (seed 23, default mode).

**How it showed.** A client's backend got `SIGSTOP` for 36 s. The hot row took one more commit, from another member, and then none until the `SIGCONT`. The record has no process id, but that commit suggests that the backend was a waiter when it froze.

**Cause.** The lock manager grants a row to the head of its queue, and nothing asked whether that process runs.

**A wrong guess.** The first reading held that PostgreSQL does the same, since a first waiter keeps the tuple's lock. We ran it on PostgreSQL 15, with a holder, a stopped waiter and a second waiter.
After the holder's `COMMIT`, and after its `ROLLBACK`, the second waiter stayed stuck, but three new updates went through. A newcomer asks for the tuple's lock only if the row is held. So the stop of the whole row was ours.

**Fix.** Before a member passes on a row's grant that has waited, it looks whether the process is stopped. If so, it gives the grant back, and asks again once the process runs (`replicator/src/locks/stopped_waiters.rs`).
The backend has heard of nothing, so that ends as if its request had been slow to arrive.

**What remains.** A backend that stops once it has been granted a row is a holder, and keeps it, as on PostgreSQL. Use `lock_timeout`. A waiter that hangs in the kernel, or in a frozen control group, does not show as stopped, and still gets its row.

**Rejected.** Taking a stopped holder's locks would put it in the appliers' way, and so take its whole member out of service. Taking back a grant that has lain unread for some seconds would cover any hang, but the backend could then read a grant that no longer stands.

**Test.** `faults::stubborn_holders::a_waiter_that_is_stopped_keeps_nobody_from_the_row_that_it_waits_for`.

**Cost.** One read of `/proc` for each grant of a row that has waited, and a copy of each request for rows. Neither was measured.
