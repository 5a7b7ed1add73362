# An event loop that stops turning

All figures here were taken on a busy machine, with debug builds.

## The bug

One `\copy` of a large file with a bad line froze an event loop for good, while `/ready` said 200. The backend reported the error
and went idle while the gateway still held data for it, and it went back to the pool like that. The next client
found it full, released it and leased it again, and neither step ever had to wait.

We had assumed that a backend which says ReadyForQuery has been sent everything, and that Tokio makes every task
yield. It does so only for tasks that touch a socket or a channel. Our fuzzer used real backends with small messages, so no
socket was ever full.

## What now prevents it

1. **Only a clean backend goes back to the pool.** Any other is closed. Waiting for it to drain would save a fork
   after a failed COPY, but would add a state in which a client holds a backend outside any transaction.
2. **Every loop in a client's task is bounded.** The task yields between needs and after 32 rounds of I/O. A conversation
   that takes a million steps without getting further is closed with `XX000`.
3. **Work comes in quanta.** See below.
4. **A watchdog** makes the member not ready after 2 s, and restarts it after 8 s.

## Work that ends, but too late

While designing the watchdog we asked whether a client could set it off on purpose. It could hold a loop for seconds without any bug, with
messages that the gateway answers itself. The worst was to prepare `BEGIN READ ONLY` with a comment of 30 MB, and bind it 1,500 times
in one packet: each Bind copied the text.

Timing each task would have blamed innocent clients, since a loop shares its core with its backends. So each message is charged for the
bytes that it may touch. A client that has used up its quantum joins a backlog, of which the loop serves one client between rounds
of everything else.

| A role without rights, on one loop | Longest gap in sales, before | After | Slowest login, before | After |
|---|--:|--:|--:|--:|
| 400 connections send Flush without pause | 1.81 s | 0.04 s | 6.5 s | 0.06 s |
| One connection binds the 30 MB statement | 8.16 s | 0.24 s | timed out | 0.20 s |

In the second case sales at first still fell from 290 a second to 36, because every round of the loop included one copy. The backlog now
rests for as long as a long quantum took, which gave 113 of 229.

A sale pays a comparison and a subtraction for each message.

## The watchdog

A thread cannot be killed, and its clients, turns and backends cannot be taken from it. So the honest restart is of the process.
Exiting would leave the member down wherever nothing supervises it. Instead it shuts down in good order and executes itself again. If the
frozen thread holds a lock that the shutdown needs, the watchdog does that anyway after 90 s.

A member that was paused or starved must not be restarted. So the watchdog does not count time. It counts the processor time that the thread
used without turning, and the samples at which it slept through a timer. Both come from `/proc`.

Our first plan for the heartbeat was a task that bumps a counter. It would wait behind every task that is ready, so a flood of TLS
handshakes could have restarted a healthy member. The watchdog reads a figure that Tokio updates every 61 tasks instead, which
costs a sale nothing. A unit test holds Tokio to that.

## The fuzzer

`conversation/fuzz` runs three conversations against model backends with sockets as small as 64 bytes, statements that ignore cancels, and
evictions, cancels and hang-ups at random moments. `make test` runs 2,000 seeds in about two seconds. 200,000 found nothing new.

| Planted bug | Found at seed |
|---|---|
| A backend goes back to the pool with unsent data (the bug above) | 1 |
| Unwinding does not end a COPY | 11 |
| An unknown outcome is run again | 31 |
| Unwinding does not send ROLLBACK | Not found. The backend is not clean then, and is closed. |

It does not cover the shell, convoys, or query strings with several statements.
