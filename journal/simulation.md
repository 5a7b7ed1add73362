# Simulation, fuzzing and the model: what was run, and what it found

`tools/simulation/README.md` says what is real in it and gives the commands.

## What was run

**100,000 seeds (0 to 99,999), none failed**, in 6 minutes on 8 threads. That was 29 days of
simulated time, 532 million messages, 21 million committed transactions, 574,824 elected leaders,
1.19 million power cuts, 129,401 old disks, 97,970 wipes, 73,181 flipped bits, 420,919 state
transfers and 69,497 changes of membership.

**593,742 seeds at `f33b59f`, one failed.** They ran on 33 machines, each from its own multiple of 100,000:
174 days of simulated time, 3.1 billion messages, 7.1 million power cuts and 575,477 wipes.

**Seed 518694 showed a real flaw.** Of three members, only two hold entries 19 to 27. One of those is wiped, takes up
the log after 27, and loses power before it has saved the state. It is cleared of suspicion while it still has no
database, so the simulation counts it as mended and wipes the other. The entries are then on no disk, and the group
stops for good, without a wrong answer. The faults were within
[our assumption](../crates/consensus/README.md), and real members were also cleared seconds before their transfer ended.
Rewording the assumption would have made the seed pass, but promise 6 says that such a member catches up before it
votes. So a suspect is now not cleared until it holds a database. The seed passes, with its faults chosen by the same rule
as before, and a test of real members holds a transfer open to see it. The price: a wiped member helps no quorum for as long as
its transfer takes.

**250,000 seeds (0 to 249,999) with [the witness](witness.md) and [slow members](slow-elections.md), none failed.** That was
99 days of simulated time, 971,110 starts with a current disk, 3.2 million power cuts, 345,752 old disks, 263,658 wipes and
62,543 restarts among slow members. Two earlier attempts failed. Two seeds of the first 3,000 showed a flaw in the witness, which its
entry describes. Then four of 70,000 showed one in the simulation: its slow phase began with a partition still in force.
With restarts that keep their trust, the model's four sizes below have 10,347,583, 6,114,018, 1,524,766 and 4,582,552 states, and all are safe.

Planted bugs, and how many of 1,000 seeds catch each:

| Bug | Seeds |
|---|---|
| No suspects, as in plain Raft | 93 |
| A suspect's vote counts | 59 |
| A suspect's acknowledgement counts | 35 |
| Flushes are not made | 434 |
| Repeated proposals count | 719 |
| A leader answers reads without a quorum | 280 |
| A restart forgets the certifier's history | 627 |

At first, none of 1,500 seeds caught the third. A leader that is cut off resigns before its successor
is elected, so only one that *sleeps* through the election can be revived by an old disk. That
became a fault of its own. A passing simulation says little until something planted has failed it.

**Fuzzing** is by seeded mutation of valid input, without coverage guidance. 2,346,535 garbled messages
were sent to running members: no panic. 3,000,000 damaged logs were opened and read: no panic, no wrong
entry. The handshake and framing get 2,000 damaged connections over real sockets in each test run.

**The model** of the restart rule, checked exhaustively with stateright:

| Members | Candidates | Terms | Entries | Restarts | States | Safe |
|---|---|---|---|---|---|---|
| 3 | 2 | 2 | 2 | 2 | 8,832,047 | yes |
| 3 | 2 | 2 | 1 | 3 | 4,966,350 | yes |
| 3 | 3 | 3 | 1 | 1 | 1,454,754 | yes |
| 5 | 2 | 2 | 1 | 1 | 4,444,866 | yes |

Five members with more restarts or entries did not finish in the minute or so that they were given, so
two old disks at once are covered by the simulation only. `make test` proves two smaller three-member
sizes. The model refutes plain Raft, and clearing a suspect by a confirmed read index. It has no changes
of membership.

## Bugs found

None broke safety. Each would have stalled a group or a member.

| Bug | Caught by |
|---|---|
| After a power cut, the first commit needed every member's disk, including one that needed state first. Hence the roll call. | Random seeds (74, 89), as a group that never recovered |
| A donor whose state was ahead of its flushed commit index could not describe it, and the group needed that transfer in order to commit. | Random seeds (54, 311) |
| A rolled-back candidate asked again for a term it had used. Its voters rightly ignored it, so it never learnt the term, and it had the only log that could win. | Random seed 23 |
| Resent proposals went one to a message and overtook one another, and all after the gap were wasted: 52,000 entries in a run that needs a few hundred. | Random seed 20 |
| A follower without a quorum named as absent the members it has no reason to hear from. | Reading the output of those failures |
| News of a commit was forgotten if it overtook its entries. | The story of the leader with a slow disk |
| raft-rs drops a whole append that begins among committed entries, which left a follower waiting 200 ms. The fix above made this likely. Our first guess, a rejection taken for stale, was not the cause, though it can happen and is handled too. | The hand-over story's limit of 20 ms |
| A forced recovery was logged a heartbeat after the survivors had begun to commit. | The forced recovery story |
| The order for a forced recovery stayed on disk, and would have struck again after the group had grown. | A test with real peers |

The seeds are those of the simulation as it then was; it has gained a fault since.

Two faults were in the tools. The simulator dropped requests made to a paused member instead of
queueing them, which failed the story of the deposed leader; the story stayed as it was. And the
model let a candidate answer a leader's roll call and remain a candidate. Its counterexample was
still instructive: votes gathered over a long time can come from more than a minority of old disks,
though never more than a minority are old at once. Votes now expire with the candidacy, and the
assumption in the core's README says so.
