# Bugs found by `interlock verify`, and bugs it missed

## In Interlock

**08007 for a transaction that had not tried to commit.** Seen in two of the first three runs with
faults (3 members, seed 289121598; 9 members, seed 532385515), once each, as a wrong error. A statement
called `nextval`, whose lease on new values goes through the log. The member lost its majority just
then, and the lease's "outcome unknown" was passed on to a client whose own outcome was certain. An
application would have gone looking for a commit that it never sent. Such errors are now 25006.

**A schema change deadlocked with a reader.** `ALTER TABLE ... DROP COLUMN` failed with 40P01, once
(3 members, seed 1028405726), and within 80 ms, which ruled out the deadlock timer and pointed at a lock
upgrade. To let local writers drain, a schema change first took `SHARE ROW EXCLUSIVE`, and then
`ACCESS EXCLUSIVE`. A transaction that had read the table and now wanted to write it waited for the first
lock and blocked the second. The first lock is now as strong as the second, and is not taken when only one
table is at stake. `a_reader_may_go_on_to_write_while_a_schema_change_waits_for_it` failed before the fix.

## In verify itself

- **It blamed the group for its own dead connection.** The last round of `interlock.outcome` reused
  connections, one of them to a member that had been killed since. That failed
  `an_empty_disk_meets_a_deposed_leader_first`. The round now connects anew, and still needs every answer.
- **The deposed leader knew.** The logs of that failure showed the frozen leader stepping down as it
  woke: the news of its successor was waiting in its sockets. The test now cuts it off first.
- **No old database was ever started.** Counting the members' log lines over the first 15 runs showed 69
  state transfers because "the database here is a copy". Members recognize a file-by-file copy, so only
  their logs were ever old. A second kind of restore now leaves alone the two files that give it away.
- **A member that diverges heals itself**, and no client can tell. Verify now searches the logs too.
  None of the earlier runs had hidden such a case.

## Bugs planted in the server

A checker that finds nothing may be blind. So twelve bugs were put into a scratch build, one at a time,
each with one 25 s run on 3 members and a random seed.

| Planted | Found |
|---|---|
| The certifier overlooks one conflict in 50 | 23 lost updates, 3 seats sold twice |
| A delete does not conflict with an earlier shared claim | 25 tickets without a train |
| `outcome` says "aborted" without making it so | 6 wrong outcomes |
| The read barrier uses the member's own commit index | 4 stale reads, 1 contradiction after a failover |
| A connection's first transaction is not synchronized | 3 stale reads |
| An unknown outcome is reported as 40001 | 1 phantom commit |
| A recovering member serves local reads | 4 commits not visible on their own member |
| A commit is answered before it is applied | Set-up failed: the table just created was missing |
| Appliers commit out of order | Members stopped; no progress |
| Suspects count like anyone else | **Nothing**, in storms of faults |
| The leader confirms reads without asking a quorum | **Nothing** |
| A repeated proposal is not dropped | **Nothing** |

Chance did not bring together a majority that had forgotten a commit, so that became a fault of its own,
`amnesia`. With it, the same bug gave 270 lost commits and 88 lost updates. It also failed three of the
four tests then in `old_disks.rs`; `an_old_disk_meets_a_deposed_leader_first` passed, and we do not know why.

The other two misses stand. Our guesses, not checked: on one machine a deposed leader steps down by its
own clock before its successor commits, and a repeated write set loses to its first copy. Both are left
to the tests of the consensus core.
