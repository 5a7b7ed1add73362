# A member with a hung disk kept its locks and fences, and stopped sales on all others

**State:** mended

**Scripts:** `hung-disk-on-one-member-keeps-an-advisory-lock-for-ever.py`, `hung-disk-on-one-member-stops-sales-for-ten-seconds.py`,
`hung-disk-under-a-migration-closes-the-table-everywhere.py`, `slow-leader-keeps-a-committed-rows-lock.py`, `one-slow-link-stops-sales-of-a-locked-row.py`

**How it showed.** A busy row was not sold for 10 s, or at a twentieth of its rate. An advisory lock, or a table behind a fence, was closed for good.

**Cause.** A member that stops the others is hardly behind them, so it got ten times the bound, and the group never counted as busy. Once it lagged it gave up
only the row locks of running transactions. And it declared to a new manager the locks of commits that it had yet to apply.

**Fix.** The manager tells a member when others want its locks. That member is judged sooner, and logs pulses if nothing else would show that it is behind.
It also steps aside if it nearly always has commits to apply while the others seldom do: capped at 40 commits a second, it had held a busy row to that rate for good, and now does for 3 s.
One that stays behind loses its fences, and is evicted if it is wanted ([flow control](../../crates/replicator/README.md#flow-control)). An eviction is in the log, and
the certifier refuses what was done under the old registration, so two holders cannot both commit. Locks that the log has released are not declared.
Two fixes come from `b1fc1ab`: a lagging member gives up a lock on all rows of a table, and a member that is too far behind to read of a new manager is told.

**Tests.** `a_member_whose_*_hangs_loses_*`, `a_slow_leader_does_not_keep_the_lock_of_a_sale_that_has_committed` and `a_member_that_is_too_far_behind_*` on real groups.
Those of `flow/simulation.rs` on wanted locks and on a queue's rate, and the proxy's own.

**Cost.** A member that falls 3 s behind the majority while another wants its advisory lock loses all its locks, and the sessions that held them, even if it
was only applying something large. The log has a new command, `Pulse`, of which a wait across members adds about one a second to an idle log. Older logs are read as before.

**Independent attack.** The case of a member that applies slowly still failed: in `bench slow-leader --workload quota --locking --rate 400` on three members, the capped leader held the group to 320 a second for 40 s.
The rule wanted the others idle three quarters of the time, and healthy members at that rate are about that busy. Members now compare the mean length of their queues of commits, and one with four times the others' steps aside.
That took 3 s in one run, after which the group sold 400 a second. The test of a queue's rate has the new case. A [hung postmaster](hung-postmaster-keeps-its-locks.md) kept its locks too.
A change of manager beside a member that is far behind was only read, and nothing was found. While one member of three is troubled, and for a minute after, a second steps aside only for lag, not for being often late.
