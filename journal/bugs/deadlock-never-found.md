# A deadlock behind a crowd, or on a slow member, was never found

**State:** mended

**Scripts:** `deadlock-behind-a-crowd-is-never-found.py`

**How it showed.** Once some 180 clients of a member queued for one lock, a deadlock through it stood for ever. By reading, so did any that passed through a member whose answer to a probe took over 400 ms.

**Cause.** A member reported an edge from each waiter to all ahead of it, and the report was cut at 16,384. The manager dropped a report once it had sent the next probe.

**Fix.** Waiters point to holders, through one node for each lock and mode, so a report grows with their sum. The manager keeps each member's last report, and searches when a late one comes.

**Test.** `transactions::crowds::a_deadlock_is_found_behind_a_crowd`, and `a_deadlock_is_found_by_a_report_that_comes_after_the_next_probe` in the lock manager.

**Cost.** None.

**Independent attack.** A ring through three members and three kinds of lock (advisory, row and table), with a dozen other clients after the same locks, first from exclusive and then from shared holders.
Each time one of the ring got `40P01`, and everybody else finished. No larger crowd or slow member was tried.
