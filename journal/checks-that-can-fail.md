# Checks that can fail

**The problem.** At `0773710`, plain SQL sold a seat twice within two seconds, and `interlock verify` had
passed that code through more than a thousand faults. Its checker was sound. Its workload was narrow: the only
constraints were on rows that nobody updated, nobody locked a row without writing it, every unique value was
an integer, and no backup was ever restored. We had varied the faults and held the SQL still.

All figures here were taken on a busy machine, with a debug build.

## Finding the double sale

The bug needs an applier to write a new version of a booking, and commit, between two steps of a buyer's
constraint check: reading the index page, and fetching the row. Those steps are microseconds apart.

| Tried, on 3 members for 10 s | Double sales |
|---|--:|
| One client a member inserts, updates, moves and deletes bookings on two seats. About 2,400 inserts were refused | 0 |
| The same, while each process of PostgreSQL is stopped at random for up to 8 ms (the fault `stutter`) | 0 |
| **A third of the buyers try 100 times in a loop on the server**, without faults | 4 |
| The same, with `stutter` | 4 |

We expected `stutter` to be what finds it, and it added nothing that one run could show. What matters is the
share of its time that a backend spends inside a check, and round trips keep that near zero. A busy scheduler
then supplies the interruptions. The fault stays, for machines that have idle cores.

Copying the script that found the bug was rejected. It has four fixed rows and one kind of update, so it
would find that bug and no relative of it. The workload draws from nine kinds of statement and knows nothing
of the race. It checks the constraint in the snapshots that clients list, and in the final table.

## What the new workloads find at `0773710`

Each cell gives the runs that found the defect, and the time into the run at which the first reported example
happened (median, and range). The check itself comes at the end of a run.

| Defect | 3 members, 15 s, no faults | The default: 5 members, 60 s, all faults |
|---|---|---|
| A seat sold twice | 7 of 10; 7.4 s (1.7 to 14.7) | 3 of 3; 4.9 s (2.1 to 7.3); 34 to 57 a run |
| An implicit row lock ignored | 10 of 10; 1.3 s (0.4 to 5.6) | 3 of 3; 1.0 s (0.6 to 3.0); 43 to 76 a run |
| Equal values of `name` or `bpchar` under a unique key | 9 of 10; 4.5 s (0.6 to 10.5) | 3 of 3; 2.5 s (1.0 to 4.4); 14 or 15 a run |
| `aborted` of a restored commit | 10 of 10; at the restore | 3 of 3; at the restore |

They found no broken foreign key there.

**Locks needed no new machinery.** A lock is one more edge in the checker's graph: whoever locked a version
commits before the writer of the next. A lock that was ignored closes a cycle.

**A schema change is judged by the final catalog.** A table of receipts for changes was rejected, because it
would make every change a mixed transaction, and a change by itself takes another path. Instead each object
has a name of its own, and a client never touches one whose fate it does not know.

## A new bug: a deadlock that the author had ruled out

The schema workload's second run gave a sale `40P01`, although all clients take their locks in one order. It came
again in a run of 90 s, once in 285 committed schema changes.

A migration began with `LOCK TABLE`, built an index, and then dropped another. **The assumption** was that
`LOCK TABLE` matters only where it runs, since it changes nothing. So the other members replayed the two statements
without it, and went from `SHARE` to `ACCESS EXCLUSIVE`. A client that had read the table, and then wrote to it,
was in a deadlock with the replay. Our checks missed it because they changed the schema one statement at a time.

| Option | |
|---|---|
| Report such a deadlock as `40001` | Rejected. The gateway could tell only by parsing the error's text, and the deadlock would remain. |
| Replay every statement under `ACCESS EXCLUSIVE` | Rejected. An index build would stop readers. |
| **Send the author's `LOCK TABLE` with the next schema change** | Built. The replay takes its locks in the author's order. |

It costs a sale nothing, and a transaction that locks a table without changing the schema sends nothing.

## Another: a fence that outlived its transaction

In a run of 120 s, all sales stopped for 50 s, with every member online. A transaction had added a column and sent
`COMMIT`. From then on every writer of that table was turned away.

**The assumption** was that a verdict follows every hand-off, and lifts the fence. So the backend stopped looking after
its fence at the hand-off. But the gateway drops a write set whose transaction it has pre-empted, and the replicator
refuses some. The fence then stood until its backend was closed, or for a minute. We infer that from the history and
the code; a test that forces such a drop shows the same symptom.

Our checks missed it because they never let two schema changes race under load. **Verify passed that run**, since it
allows a pause of 60 s. We saw the pause in its summary.

Lifting the fence a second after the hand-off was rejected: a large write set may take longer to reach the log, and
would starve. Instead the hand-off names the fence, and the client's task holds it in a guard that lifts it on every
way out. That costs a sale one byte in the hand-off, and a schema change one more command in the log.

## The two planted bugs

[Verify once missed](bugs-found-by-verify.md) these two. The faults `oust` and `lost-answers` were added for
them, but had been tried only once each. So both were planted again, on 3 members at 300 transactions a second.

| Planted | Fault | Runs of 6 s that found it | Findings for each fault |
|---|---|---|---|
| The leader confirms reads without asking a quorum | `oust` | 10 of 10 | 49 stale reads in 49 faults |
| A repeated proposal is not dropped | `lost-answers` | 10 of 10 | 28 applied twice in 29 faults |

The default deck deals each of these once in every 21 faults.

Two more were planted in the vote on schema changes, to see whether faults land in the middle of one. Each had three
runs of 20 s with kills, pauses or partitions.

| Planted | Runs that found it |
|---|---|
| A member that missed its trial commits the change without making it | 3 of 3, as unequal members and lost commits |
| An origin that lost contact during the vote reports `40001` | 2 of 3, as phantom commits |

## A check that was changed after it failed

The test that runs all workloads under faults failed once. We lost its output, and 21 repeats passed. A run that only
crashed PostgreSQL then gave `58000` to 3 of 289 schema changes, which is the likely cause. A member that loses its
PostgreSQL during a trial votes against the change, on purpose, since the change may be what crashed it. Neither the
list of errors in the guide nor the checker knew that code. We first taught the checker to allow it. That was the wrong way
round: one member's crash should cost a client a retry, and not an error that it does not know. So the checker is as strict
as it was, and the system changed. Such a job now gets `40001`, and a member that cannot even reach its PostgreSQL has no vote.

## Guards, and the tests that fail without them

Each guard was switched off in a scratch build, and its test was run.

| Guard | Test | Without the guard |
|---|---|---|
| A kept executor checks rights on tables when it resumes | `a_library_that_checks_access_to_tables_is_asked_before_each_run` (new) | The forbidden query runs |
| News of a relation makes kept executors stale | `a_change_to_an_index_alone_makes_an_executor_stale` (new) | The insert uses freed memory, and does not get its `23505`, in 3 runs of 3 |
| A row in flight loses to a replaced function | `a_row_in_flight_on_which_a_replaced_function_fails_does_not_commit` | `COMMIT` does not get `40001` |
| An index worker runs a user's function in the sandbox | `a_replayed_statement_cannot_become_the_superuser` | No worker reports that it tried every way out in vain |
| That test makes the workers call the function (the workers were switched off) | The same | The same |
| A replay takes the locks of `LOCK TABLE` | `a_migration_that_begins_with_lock_table_deadlocks_with_no_reader_on_another_member` (new) | The test fails |
| The gateway lifts a fence after a hand-off | `a_fence_falls_although_its_write_set_never_reaches_the_log` (new) | The fence stands |
| A ParameterDescription precedes a refused result type | The protocol fuzzer | Differs from PostgreSQL in round 210 |
| The gateway remembers the unnamed statement's description | The protocol fuzzer, and `the_unnamed_statement_is_described_in_a_failed_block_if_it_returns_no_rows` (new) | `25P02`; the fuzzer differs in round 81 |

[independent-check.md](independent-check.md) lists `roles`, `schema_races` and the fuzzer's ParameterDescription as weakened, and
then as made strict again. Nobody had shown that by taking the guards out. All three do fail.

**The check of rights** looked redundant, because any change to a right also makes the executor stale. It is
needed for something else: it calls the hook through which libraries such as sepgsql and pgaudit see each access.

**The news of relations** looked redundant because it usually discards the plan too. But a plan depends on
tables and not on their indexes. The old test did alter an index, and passed without the guard, presumably because the
freed description was still intact. The new test renames one, so even intact memory gives the wrong answer.

**The unnamed statement** was the last thing that the fuzzer stepped around, and the gateway had to change. In a
failed block PostgreSQL still describes a statement that returns no rows. The gateway may by then have moved
the client to another backend, which can no longer parse it. Parsing it again at the start of each block was
rejected: that can fail, and would abort a transaction that never uses the statement. So the gateway now sends
a Describe with each unnamed Parse, as it does with a named one. A sale that uses named statements pays nothing.
One that uses the unnamed statement pays for one Describe, without a round trip, beside parsing and planning; we did
not measure it. A statement that was parsed inside a convoy is still not described, which
[differences.md](../docs/differences.md) lists.
