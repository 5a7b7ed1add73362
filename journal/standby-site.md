# A standby site

**The problem.** A group that spans two data centres pays their round trip for each commit, and still stops if the larger half is lost.
Customers want a copy in the second one that costs commits nothing. [Replicas](replicas.md) are that copy. Two ways to make them the group were missing.

## The planned switch

| Option | Verdict |
|---|---|
| Stop the writes, wait for the far site, and swap the voters in one entry | The two majorities share no member, so this needs joint consensus, which nothing else uses. A crash in between leaves writes stopped. |
| A second group that follows the first one's feed | Two logs, with two sets of positions. Slots, archives and `interlock.outcome` would not carry over. |
| Promote each far member, and then make each near one a replica | Chosen. Each step is an ordinary change of one voter, so it loses nothing for the usual reason, and any state in between is a working group. |

So the command keeps no state. It reads the membership and does what is left, which also makes it its own way back. The price is that
commits take the round trip between the sites while both vote.

We did not drain the old members first. Draining is the state of one process, which a command that dies would leave behind. A member that loses its vote closes
its sessions instead, and a driver that asks for `read-write` then finds the other site.

## The take-over

`force-recovery` did the hard part already: its survivors elect the longest log among them, all must vote, and the others are expelled. But it needs each survivor
stopped, which ends the reads and costs a restart of PostgreSQL. Now a running node takes the same order, and both commands share the search for a sign of life.

That search dials. We first went by who is connected, but the sockets that a lost site had opened stay open until they time out.

Nothing takes over by itself. Two sites cannot tell a loss from a cut, and a third site that could is better used for a voter.

At first the order stood until it was carried out, as that of `recover` does. An independent test let a survivor die before its vote. The command failed, the operator went back
to the old site, and when the survivor was started the standby site expelled the group. Now the command repeats the order while it runs, and it lapses everywhere otherwise.

## What the lost site had handed out

The same test found that [sequence values and the feed's positions were used again](bugs/take-over-repeats-values-and-positions.md).

| Option | Verdict |
|---|---|
| The manual tells the operator to run `setval` and drop the slots | Clients that list both sites get in first. |
| The command proposes that as a commit | The same gap, and a command that dies leaves it open. |
| Ceilings that the replicas have confirmed | The only proof, but the group would wait for a replica. |
| Positions jump, so that a consumer gets every new commit | It would keep the lost ones unawares, and the certifier and flow control count in positions. |
| The marked membership is itself a commit | Chosen. No entry can come between. |

The skip is a margin: nothing bounds what a cut-off site draws. We first skipped 100 million values, and an independent test showed that this
stops inserts into `numeric(8)` and into ranges of partitions. No rule sees all such uses. So the operator may give the number, which is otherwise a million:
33 s at 30,000 a second, where a standby site is meant to be under 5 s behind.

A sequence is written in place, so a skip that is replayed after a crash would count twice. A new file for
each would be transactional, but takes a lock for each. A stamp in `log_cnt` needs none.

`interlock recover` does neither. It keeps most commits, and its users expect their slots to last.

## An old site that was only cut off

No message can reach it, so only the operator can stop it. But when the link came back it was merely turned away, and went on selling with its own majority.
Now the refusal carries the number of forced recoveries. An expelled member that has seen fewer stops for good, and writes that down. With equal numbers both sides were forced, and
neither can claim to be the group.
Only a member with a quorum tells that number. An independent test cut off the winner of a take-over just as it had committed. The command failed, the old site
was started, and the winner stopped it on its return. Such a winner has acknowledged no write, since the entry of any would have told the others of that commit.

We do not rewind an old member. Its PostgreSQL has applied commits that the group lacks, and they may be the only record of tickets that were sold.

## Figures

One run of `scripts/measure-replicas site 4`, by a debug build on a very busy machine, with a round trip of 50 ms: at 1,073 sales a second the lag was 99 ms in the median and 193 ms at most.
The switch took 1.2 s, and the longest pause of a buyer was 1.6 s. Nothing has been measured on a quiet machine, at the group's full rate, or for enquiries.
