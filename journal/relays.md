# Relays: a turn passes on at COMMIT

**Relays are deleted.** They [sold seats twice](#an-independent-attack-and-why-they-are-off), no sound form is known, and no release had them. `498a427d` is the last commit of the main line that has their code.

## The problem, and its floor

The customer's seat map gets 500 transactions a second from every member. Sent step by step, about 800 committed in all. A row's rate is one over the time for which it is held,
and [a turn](hot-rows.md#where-a-turns-time-goes) took 1,268 µs on five quiet members: 388 for the statements and the client's trips, 57 to wake the next holder, and the rest for the log and the apply.

So 1,500 a second, or 667 µs, leaves no room for a round of the log in each turn. Only the statements must run one at a time, which allows 2,250 a second there. PostgreSQL holds the row for its flush too.

## Options

| Option | Verdict |
|---|---|
| Run the row's transactions on one member | [Built earlier](hot-rows.md#turns-or-one-owner): 735 / 745 / 572 against 810 / 793 / 786. It still pays a flush and an apply for each. Not built again. |
| Start the next holder on its predecessor's rows | It shows what may never commit. |
| Let only a last statement ride, if it comes with `COMMIT` | The earlier statements are in another backend, so they must be run again anyway. It does nothing if the hot row comes first. |
| Take no turn, and run each transaction again in a convoy at its `COMMIT` | It would be as fast as convoys. But two clients would both be told that they had updated the row, and then both commit, against promise 2. |
| **Pass the turn on at `COMMIT`, and run its holders again as a convoy** | Chosen, and the only one built now. A last statement that comes with `COMMIT` needs nothing of its own. |

## Results

Transactions a second (p99 in ms), in alternating runs of 3 s. Three members and 48 optimistic pgbench clients shared four cores with other work, at a load of 100 on 32. Data was in memory, so flushes were free, which favours plain turns.
The build had no link-time optimization.

| | Turns | Relays |
|---|---|---|
| `BEGIN`, increment, insert, `COMMIT` | 540 (121), 374 (228), 357 (194) | 1,400 (66), 862 (105), 875 (125) |
| The insert comes with `COMMIT` | 513 (165), 412 (201), 304 (245) | 1,393 (65), 889 (111), 792 (115) |
| The first, with 1 ms added to each member's link each way | 67 (1,140) | 470 (223) |
| `interlock bench hot-interactive`, of 2,500 offered; both audits passed | 252 | 929 |
| 24 clients read the value and write it back, so that no relay succeeds | 386 (132), 317 (132) | 384 (136), 274 (152) |
| The first, on 20,000 cold rows | 4,487, 3,777 | 4,493, 4,256 |

**For how long the row is held.** In a run of 785 a second we stamped 233 relays, of 12.7 transactions on average. Each transaction held the row for 913 µs in its first run, 141 µs in its second, and
209 µs as its share of a round of 2,654 µs. So the rate was 72% of the floor that the clients' own steps set. With the quiet members' figures above and a second run of 70 µs, that would make about 1,800 a second.
A last statement that comes with `COMMIT` gained nothing here, and at best saves one trip of three. So 2,500 is out of reach this way, and neither goal was shown.

A sale at no hot row pays one test of a pointer for each read and write of its socket.

## What it costs

- Each transaction of a relay runs twice, and draws twice from its sequences.
- Its `COMMIT` waits for up to 12 ms of followers, and for 40 ms if one of their clients stalls.
- A program whose replies depend on the row gets five `40001` in its first minute on each member, and then one a minute.
- The default mode gains nothing, since a second run that differs could be told only at `COMMIT`.

## An independent attack, and why they are off

An independent test read the code and built two stories. Both broke relays, so `clients.relays` is off by default, and the rates under "Turns" above are the default's.
Each story had twelve optimistic clients of one member of three, for 8 s, in a debug build on a busy machine. `interlock.retries = 0` keeps a client out of relays, and was the control.

| Story | With relays | Control, and `a630f14d` |
|---|---|---|
| [Write the hot row, then read the next seat on another connection](bugs/relay-commits-concurrent-writers.md) | 835 tickets for 301 seats | No seat twice |
| [Copy a row, then clear it on another connection, then commit](bugs/relay-stores-a-later-snapshot.md) | 84 of 303 copies were empty | None |

**The wrong guess** was that equal replies make the second run as good as the first. That shows that some serial order explains one connection's replies. But a program also knows *when* it got them,
and has other connections. The option that was turned down above, because two clients would both be told that they had updated the row, differs from a relay only in that the first one's `COMMIT` has been sent.

**What held.** A stress of places, fences and closed tables ran twice for 40 s, once with all modes mixed and once with only optimistic clients, and with relays on. It had 20 clients, six backends on each member,
batches of 200 rows beside a hot row, and a cancel every 150 ms. Of 7,778 commits none was lost, made twice, denied to its client or given another's setting. No try took a second, and no lock was left.
It did not count how often each kind of precedence was taken.

**Only read, and not run,** with no fault found: outside effects, `setval`, notifications, settings and roles, `currval`, a statement's name that is used again in a pipeline, a `COMMIT` hidden in a query string, and an unknown outcome.
No member was killed or cut off.
