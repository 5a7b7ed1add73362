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
four tests then in `old_disks.rs`; `an_old_disk_meets_a_deposed_leader_first` passed.

### The test that passed without the rule

We could not make it pass again. With every member trusted from its start, or with suspects counted in
every quorum, it ran 18 times: 14 failed with lost commits, and 4 hung until we ended them.

What does make it blind is news of the successor. If the frozen leader is not cut off, it reads what
waits in its sockets as it wakes. With the rule off, it then applied at most 8 positions during the
standstill, in 6 runs of 6, against over 500 in each of 3 runs when it was cut off. Presumably another
guard holds it: a member that has heard of a commit beyond its log does not stand. The test was first
written without that cut, and even now the news can slip through, if the forgetful member was the
successor and the cut is lifted before the sockets are drained. We cannot tell which happened that day.

A standstill alone does not show what caused it. In
`only_suspicion_keeps_a_deposed_leader_from_committing_with_an_old_disk` the forgetful member never
led, and both members must name the rule as what they wait for. It failed in 6 runs of 6 without the
rule, three of each kind, and passed with it.

**Later we did make it pass again,** in 2 runs of 4 with every member trusted, and the logs of a further run
confirmed the guess. The forgetful member had been the successor. Its heartbeats waited in the frozen leader's
sockets, and were read after the cut between the two had been lifted. That leader had then heard of commits beyond its log and did not
stand, while the other's log was too short to win. The test chose the forgetful member before the election, so
chance decided which story it told. Now each is a test of its own, and in both the deposed leader must name the rule
as what it waits for. Without the rule, `an_old_disk_meets_a_deposed_leader_first` failed in 12 runs of 12, and the story of the
successor in its one run.

### The other two misses

- **Reads without a quorum.** A leader that is cut off resigns about when its successor is elected, and
  one that is only frozen learns of it on waking. It takes both faults, and a read that is already
  waiting. So there is the fault `oust`, and a client that reads a member once the others commit without it.
- **Repeats.** A repeated write set loses to its first copy, and every transaction wrote a cell. Now
  some only insert a row without a key, and the fault `lost-answers` deafens a follower until it resends.

| Planted again, on 3 members | `--faults oust,lost-answers --seconds 15` | The test of both in `verify.rs` |
|---|---|---|
| The leader confirms reads without asking a quorum | 3 stale reads | 2 stale reads |
| A repeated proposal is not dropped | 2 applied twice | 2 applied twice |
| Nothing | Passed | Passed |

One run each. Both faults are in the default deck. Repeated later, each bug was found in
[ten runs of ten](checks-that-can-fail.md#the-two-planted-bugs).

## The runs so far

51 runs of 60 to 120 s with fresh seeds: 19 on 3 members, 1 on 4, 17 on 5 and 14 on 9. In all, 1,139 faults
and 3.2 million transactions, at a moderate rate. Three runs failed, for the two bugs above; none broke
one of the seven promises. They predate turns and convoys for hot rows.

The longest pause in commits, across the group, when a minority was struck. The 32-core machine was busy
with other work (load average 45 to 100).

| Fault | With the leader: faults, median, worst | Without |
|---|---|---|
| Kill | 46, 94 ms, 246 ms | 14, 23 ms, 95 ms |
| SIGTERM | 48, 25 ms, 89 ms | 15, 25 ms, 81 ms |
| Pause | 25, 529 ms, 589 ms | 9, 19 ms, 68 ms |
| Partition | 47, 541 ms, 624 ms | 13, 23 ms, 81 ms |
| Nobody hears it | 14, 534 ms, 582 ms | 8, 25 ms, 59 ms |
| It hears nobody | 28, 563 ms, 672 ms | 7, 16 ms, 28 ms |

With all links cut but one follower's, the worst was 733 ms. All of this is at far less than half the
group's peak, where the 1 s target applies.
