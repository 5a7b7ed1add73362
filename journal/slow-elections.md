# Elections at any delay

## The problem

With one of five members behind 300 ms of delay, and two others restarted, the group never elected a
leader. The two were suspects, so every quorum needed the slow one. Its votes did arrive, once the
candidate's wait had grown to 800 ms. But the winner then gave its followers 500 ms to answer a
heartbeat, resigned, and the wait was reset because there had been a leader. With flushes of 3 s no
vote came in time at all, because the wait never grew beyond 1.6 to 3.2 s. TCP's handshake had 1 s, and ours had 5 s.

**The assumption** was that a quorum always answers within a fixed time. **Our checks missed it**
because the simulation's slowest link had 60 ms, and because it asked for progress only after all
faults had been lifted.

## Options

| Option | Why not |
|---|---|
| Longer timeouts, or a setting for them | Every failover pays, and some delay is still too long. |
| Double the wait after each failed term, without a limit | Lost messages fail terms too. An hour of heavy loss would leave a healed group waiting for many minutes. |
| Measure round trips to every member all the time | A slow member that no quorum needs would slow every failover, and an idle disk shows no flush time. |
| **Time the answers to a real candidacy** | Chosen. |

All were weighed on paper. The time from standing to an answer holds both links and both flushes, which
is just what the next attempt must wait for. An answer counts even if it is late, and stops counting once a
leader works, so a member that was not needed has no effect. It needed no new message: a member that
has not stood has no evidence, but if it stands too early it gains some.

Dialling works alike. A handshake that runs out of time doubles the next one's limit. A TCP connect that
runs out of time is left to go on, and doubles the limit only if it then succeeds.

## Figures

Simulated time until the first commit, when a quorum of five needs the slow member. The worst of 20 runs:

| Delay | Of its link, each way | Of its flushes, at most |
|---|---|---|
| 300 ms | 5.0 s | 1.8 s |
| 3 s | 69 s | 13 s |
| 30 s | 909 s | 365 s |

Real groups, once each on a busy machine: 2 s for a link of 300 ms, 60 s for a link of 3 s, and 11 s
for flushes of 3 s.

Ordinary failover in the simulation took at most 27 ms when the leader's connections closed, 527 ms when it
froze, and 625 ms when it could send but not hear. [Before](consensus.md#failover) those were 28, 527 and 780 ms.
A sale pays nothing.

With the stretching turned off, seed 8 of the simulation is stuck, and so are the story of the slow member and
the test with real members.

## A slow link passed for one that loses entries

Two of 3,000 seeds stayed without a leader at a delay of 8 s, just after [the barrier](barrier.md) had changed. We blamed that, wrongly: the code before it failed 4 of 26,000 in the same way.

A new leader sends a follower nothing more until its first append is answered. On a link of seconds that follower hears of entries for over 1.5 s without getting them, and says so. If every voter is needed, the leader then
resigned, 4.5 s after an election that had taken minutes. Its patience is now at least the stretched timeout, which is zero on a fast network.

None of 20,000 seeds failed then. A group of three with links of 2 and 8 s needs 41 elections in 20 power cuts, where it needed 63.

## What is not covered

The growth of the limit for TCP's own handshake is tested in `handshake.rs`, with a listener whose queue
is full. A state transfer still gives a donor 3 s to answer, so a member
behind a link of seconds can vote but cannot fetch a database.
