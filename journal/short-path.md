# Fewer questions for a sale

## The problem

With the lane on, a sale of the default mode waited thirteen times: for four barriers, four runs in the lane, three locks, its commit, and the confirmation that its locks were free. Each barrier also waited for the appliers.
The goal is 30,000 sales a second with p99 within 50 ms. The lane alone gave about 16,000.

## The confirmation after a commit

A client may tell another that its row is free as soon as `COMMIT` returns, and that one may use `NOWAIT`. So the answer waited for a round trip to the lock manager.

| Option | Verdict |
|---|---|
| Drop the wait, and have the manager refuse only once it has certified all that was acknowledged | An earlier prototype went by the asker's applied position. That fails for `local` and `auto` clients, for later statements with one snapshot, and for `interlock.locks`. Each refusal would need a read index, which slows `SKIP LOCKED`. |
| The same, by the leader's own commit index | It holds only while the manager is the leader that committed the entry. |
| Release as soon as the origin has certified the commit | The manager may not have certified it, and dates grants by what members have *applied*. |
| **The manager says so when it reads the commit, and that travels while the origin applies** | Chosen. The answer still rests on the manager's word, so nothing is skipped. If the word is late, the member asks as before. |

One case was found by reading. A backend that takes over a lane's locks *declares* them, and its write set can reach the manager first. The word would then be about nothing, and the locks would stay for ever. So it does not count for declared locks.

## One question for each statement

[The argument](../crates/gateway/src/lane/README.md#running-ahead) is beside the code.

| Choice | Options | Why |
|---|---|---|
| Who checks the reads | The certifier, by a message to its thread; **a table of 262,144 positions that this thread writes and any may read** | No further hop, and a loop's clients still share one barrier. A collision only costs a second run. |
| What was read | New hooks in the lane's scans, as in the prototype; **the convoys' checks** | One piece of logic. It knows secondary unique keys too. |
| When to ask for locks | After the barrier; at once and waiting, as in the prototype; **at once, if free and wanted** | The first costs a round trip. The second holds needless locks, and can deadlock on one. |
| After a rival or a wait | Go on as usual; **forget the run** | A statement that has waited hands its snapshot to a backend, which may then read rows that were never checked. |
| The first statement | Move the transaction's start to the barrier's position; **wait as before** | A backend that takes over needs a real snapshot at the start. With the stale one, a client's own earlier commit on another member would be a rival. See its price below. |

An independent test found four bugs in about half an hour: [a stale read](bugs/hashed-key-is-not-checked.md), [a needless table lock](bugs/stale-run-keeps-a-table.md), [a refusal in a hold-up](bugs/early-lock-waits-through-a-hold-up.md), and [a panic](bugs/lane-waiter-ends-its-member.md) that the lane had already.

It found a fifth in the lane itself, [locks that a statement kept after its wait](bugs/lane-loser-keeps-needless-locks.md). About 7,000 random stories in lanes and on backends showed nothing else,
and 4,000 tries of `NOWAIT` straight after a commit or a rollback met no lock.

`interlock fuzz --compare` found one difference with lanes. A statement's plan becomes generic sooner there, so a value that is too long failed only after its row had drawn a number. PostgreSQL does the same from a statement's sixth run, so it is listed among the lane's differences.

## What it gains

A quiet virtual machine of 32 EPYC cores, five members of 5 cores, and the yardstick on the other 7. Release builds with 16 code generation units took turns, for 5 s each. Every check passed. The two changes were not measured apart.

| Sales a second (p99, ms) | 480 clients | 700 clients |
|---|---|---|
| The lane, at `8a992d59` | 16,089 (45) / 14,137 (49) / 15,935 (45) | 13,331 (79) / 17,205 (63) / 18,552 (59) |
| With both changes | 16,588 (46) / 18,221 (44) / 18,740 (41) | 17,877 (68) / 19,560 (62) / 18,034 (65) |

That is 1.14 times with 480 clients, and within the noise with 700. Two or three sales in a hundred had a run in vain.

**The wrong guess** was that waiting for the appliers kept the cores idle. A barrier that waits only for the certifier still takes 5 ms at this load.

## Where the time goes now

With 600 clients a sale takes 31 ms: 6 for its first barrier, 8 for its commit, and most of the rest for three locks. It costs about 870 µs on the servers:

| Gateway | Appliers | Lanes | Consensus | Replicator | Log |
|--:|--:|--:|--:|--:|--:|
| 350 | 162 | 160 | 101 | 67 | 28 |

- **The roofline** of 25 cores is thus 29,000 a second with no core ever idle. The members' cores are 68% busy, and the leader's 74%. So 30,000 within 50 ms needs about 650 µs, which is what an *optimistic* sale took in these runs, at 27,000 a second.
- The leader's replicator runs for half the time, and waits for a core for another 38%. Its consensus thread runs for 57%. Every lock passes both.
- Each further client adds 37 µs to the latency. Of those, 25 are the gateway and the lane, which share a core and take turns.
- A profile of the gateway is flat: 39% kernel, 15% the C library, mostly `malloc`, and no function of ours above 3%.

These were tried with 600 clients, in single runs of 4 s unless more are given. None is in the product.

| Trial | Sales a second | p99, ms | |
|---|--:|--:|---|
| As it is, with four pinned loops | 18,142 / 19,309 / 20,318 | 55 / 50 / 49 | The noise is larger than most gains below. |
| Three loops, or two that are not pinned | 18,443; 18,631 | 52; 49 | |
| Three loops and two real-time cores, as a dedicated machine has | 20,368 | 55 | The leader's consensus thread is then 81% busy. |
| Data in memory | 19,305 | 55 | The disk is not the limit. |
| The consensus thread rests 100 µs before it sleeps | 19,838 | 46 | It takes a quarter less time. It would have to rest only under load. |
| The replicator rests too; the loops also, for 200 µs | 20,054; 19,267 | 46; 46 | Longer rests gave 17,614. |
| Code and heap on huge pages | 18,618 / 19,692 | 55 / 49 | |
| mimalloc | 19,288 | 50 | 5 to 10% less time in each thread. |
| mimalloc, and huge pages | 20,824 / 20,677 | 47 / 46 | The best steady gain, about 7%. |
| That, with rests, on a dedicated machine's layout | 21,463 | 48 | 22,406 with 900 clients, at 69 ms. |
| The first statement does not wait for the appliers either, unsafely, with the last row's rests and allocator | 18,617 | 48 | No gain at this load, so it was not built. |

What is left to try is fewer hops and less work for each: grants that go from the consensus thread straight to their loop, a cheaper lock table, and a conversation that does not read a waiting message again at each wake-up.
