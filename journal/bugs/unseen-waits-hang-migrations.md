# Waits that the search for deadlocks does not see hang migrations, and their tables' sales

**State:** mended. At `498a427d` the fuzzer [hung in none of 200 runs](#two-more-causes), with 20 copies at once.

**Found by** `ddl::schema_fuzz`, which [hung in 16 of 243 runs](../search-at-c3616d4c.md#a-hang-of-the-schema-fuzzer) with 20 copies at once. An independent review found the causes.

**How it showed.** With no fault, a table took no write on any member until the clients left. The logs named a fence, which was the wrong guess: a stuck migration merely holds one.

**Causes.**

- **A** (11 of 13 hangs). Migration 1 holds a lock on the schema and wants a table. Migration 2 has read that table and wants that lock. The survey found the cycle, but its victim was run again and was back before
  the table was closed. The wait for a closed table's users was no edge, "since it is soon given up". But it doubles at each try: 0.2, 0.3, 0.7, 1.6, 3.2, 6.4 and 12.8 s were measured.
- **B** (2 of 13). An index build [did not borrow its own lock](table-lock-behind-a-swap-deadlocks.md) behind a swap, and queued behind writers who waited for that lock. No place in the queue of a closed table was an edge.
- **C** (by reading, then shown). A table lock waited for a job through a stand-in that had no edge to that job, whose worker waited for the lock's owner.

**Fix.**

- The wait for a closed table's users is an edge.
- A queue's order is left out only for the modes that the deputy keeps out.
- Each request has its own stand-in for undecided commits, with an edge to a stand-in for each job among them. A commit that a table has been closed for once is also waited for by later surveys.
- A cycle that exists only because a table is being closed has no victim. The closer opens the table and surveys again, where a true deadlock is still one.

**The other waits.** The rule is that a wait is an edge, or ends by a constant deadline. [The lock manager's README](../../crates/locks/README.md#every-wait-is-an-edge-or-ends-by-a-constant-deadline) settles each. Three more broke it, by reading. None was seen to hang.

- A job behind another had an edge only while that one had a worker on its member. The other job now has a stand-in.
- A report was cut off at 16,384 edges. It is now whole, and is left out only while the channel's window is full.
- A grant or a write set behind a reservation gave up only if that job's own worker waited for a reader. A worker behind an older job that waits for one now votes so too.
  This has no test: claims keep two trials from meeting in every story that we could think of. An edge from the grant to the job was rejected, since it would race with the vote for who fails.

The wait for a verdict (`AwaitVerdict`) needed nothing, since it is a wait for the log alone.

**Tests.** `ddl::deadlocks`, and `deadlock::tests` and `proxy::tests::a_report_is_whole_and_has_the_jobs_that_have_no_worker_here` in `crates/locks`.

**Cost.** A report has one more edge for each user of a closed table. No message or format changes.

**Tried and rejected.** A trial added the three edges, and had the closer raise any deadlock that it met. With the test's generator that took 13 hangs in 1,592 runs to none in 1,528. But by reading it makes two kinds of false deadlock.
One stand-in served all requests, so each seemed to wait for the others' jobs. And a seller who waits for a closed table, while a user of that table waits for the seller, would be a victim. PostgreSQL only reorders its queue there.

A net was left out, which would fail the youngest migration once a table had been closed for 10 s. It would hide the next missing edge, and fail a migration that merely waits for a long job.

## Two more causes

| Code | Load | Runs | Hung |
|---|---|--:|--:|
| With the fixes above | 20 copies of the fuzzer | 200 | 1 |
| And [no fence on a dropped name](table-lock-behind-a-swap-deadlocks.md) | Its generator, with twelve migrating clients for 25 s | 60 | 0 |
| The same | 6 copies of the fuzzer, on a busy machine | 200 | 1 |
| `498a427d`, with the fixes of D and E below | 20 copies of the fuzzer | 200 | 0 |

In the last hang all nine clients waited for 120 s, and transactions on two members held fences. Neither hang's waits were recorded.
Two more causes have been found since, and each has a test in `ddl::deadlocks` that hangs without its fix.

- **D. Maintenance waited unseen for a closed table.** Each member repeats an `ANALYZE` in the background, which holds a parent while it asks for the children. If a child was closed, that wait was no edge,
  since only clients get stand-ins. The deputy let it pass only if it held that very table. So a migration that held the child, and waited for the parent itself or through another, never went on.
  The deputy now lets such a process pass once anybody waits for one of its locks, that on its transaction included.
  It was found by reading, and then caught: with `ANALYZE` thirteen times as likely and more inheritance and `LOCK`, the generator hung in 1 of 25 courses. There `BEGIN; LOCK t1; ANALYZE t2` waited for its member's
  maintenance, which held `t2` and waited for `t3`, which the deputy held for that very client. The fuzzer itself, cut to 130 transactions a client, did not hang in about 210 runs without the fix.
- **E. A lock on all rows kept out a mode that it does not conflict with.** In the group's table it passes `SHARE UPDATE EXCLUSIVE`, but the deputy holds it as `EXCLUSIVE`. So an `ANALYZE` waited with no edge,
  and a `LOCK` in that mode got a false `40P01`. The deputy now lets that mode in. Only a change of the schema epoch takes such a lock, and the fuzzer makes none.

A stand-in for maintenance was rejected. It would make a client the victim of a deadlock with background work, and show each wait of an index build in `interlock.locks`.

With both fixes, none of 52 such courses hung, and 38 runs of the fuzzer passed, as did the table's last 200. **Not shown:** that the two hangs in the table were of kind D. At that rate it takes about a thousand clean runs to show that none is left.
If the owner holds the child in its own PostgreSQL, and waits for the parent on that same member, PostgreSQL finds the cycle. The client may then get `40P01` for the sake of maintenance. That was seen once, and is no hang.

One more of the earlier runs failed without a hang, for [a cause of its own](new-row-is-claimed-from-before-its-key.md).

`ddl::bystanders::a_batch_that_keeps_losing_gets_through_and_fails_no_commit` is unsteady on a busy machine, with and without the fixes of D and E: in 1 of 56 and 1 of 55 runs both sellers got `40P01`. Its cause is not known.
