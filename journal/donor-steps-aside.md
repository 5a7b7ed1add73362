# A donor that steps aside

**This was [left out](set-aside-work.md) at first, since it failed an open `COMMIT`.** The donor now drains its clients before it steps aside. An independent test found that the drain closed a session that held an advisory lock, so it now spares those. The figures are from before that.
The recipient no longer lifts its limit on the rate by itself, so that no message had to change.

**The problem.** A transfer is a base backup, and needs the WAL of its own time. On cold data a sale writes about 6 kB of that, against 320 bytes of log. At 800 GB and 30,000 sales a second
we estimated 700 GB of WAL, which the recipient must store, and replay on one thread. All of it shared one stream with the files.
The protocol is described [beside the code](../crates/member/src/transfer/README.md#a-donor-that-steps-aside).

**The floor** is the data and the log of the copy's time: 800 GB and 40 GB, or 1.05 times the data. The time's floor is the slower of disk and link: 11 minutes at 10 Gbit/s.

## Options

| Option | Verdict |
|---|---|
| The donor serves throughout | As before. Still used whenever the group cannot spare it, or little WAL is to come. |
| The donor shuts PostgreSQL down, and sends files at rest | Our first plan; not built. No WAL at all. But if another member dies, the donor can return only by abandoning the copy. It would also be a second kind of transfer. |
| **PostgreSQL runs on, and the replicator stops reading the log** | Chosen. The backup is the same, so the donor can pause and resume at any moment. To the group it is a lagging member, a case that is well tested. Vacuum still writes WAL. |
| Replay WAL while the copy runs | PostgreSQL cannot recover a copy that is not whole. |

## Under load

Five members and the driver on four cores of a machine with a load average of 120, on tmpfs. 1.1 GB of data, 48 MB of buffers and frequent checkpoints, so that it writes WAL as cold data does.
1,200 sales a second, with the copy held to 16 MB/s, give about the share of WAL that we expect at full size. Two runs of each, not in turns.

| | Serving donor, old build | Donor aside |
|---|--:|--:|
| WAL sent | 736 and 645 MB | **60 and 58 MB** |
| The recipient's whole directory at its peak, against the data before the load | 1.80 and 1.74 | **1.20 and 1.21** |
| From the copy's end until PostgreSQL has recovered | 7 s | 2 to 3 s |
| From the copy's end until all are online | 8 s | **12 and 16 s** |
| p99 of all sales | 54 and 50 ms | 79 and 123 ms |
| Slowest sale | 128 and 111 ms | 590 and 554 ms |
| Times that a client changed its member | 6 | 68 and 64 |
| Commits whose outcome was unknown | 0 | 7 and 0 |

So it meets the goal for the disk. It has a price: the donor's clients must move, as from any member that lags, and one second in each run had a p99 over 300 ms.
**We had expected the member to be back sooner too, and it was later.** Here two members caught up at once on the same four cores, and WAL on tmpfs replays quickly. Separate machines were not tried.
Most of the WAL that is left comes before the donor has decided, and does not grow with the data.

**An overloaded group.** At 2,000 sales a second, with compilers on the same cores, the old build had a p99 of 0.8 s. The new one stepped aside, found after 17 s that the others could not carry the load, and went back to work.
It sent 1.1 GB of WAL, as the old one did, and p99 was 8 s. That was one run each, and we do not know how much of it was the machine. Capacity is measured every ten seconds, so a wrong guess lasts at least that long.

## Several streams

Each stream has a thread at each end, where one task used to hand each piece to a pool and wait for it. With no load and no limit, from start to end of a copy of 1.0 to 1.1 GB, on the same four cores:

| | One stream | Four |
|---|--:|--:|
| With priority over other work | 2.4, 2.4, 2.1 s | 1.9, 1.9, 1.9 s |
| Without | 2.2, 2.4 s | 2.4, 2.3, 2.2 s |

That is about 540 MB/s against 440 at best, and no gain otherwise. The times include the checkpoint and a thousand small files. **It does not show that a transfer reaches the speed of a disk or a link.** Both ends shared four busy cores, and nothing was profiled.

## What we nearly missed

- **A donor that is an hour behind would have paced all writers** once another member died. It is now left out of that majority until it has caught up.
- **It would have refused its own recipient** after a cut, for not being up to date, and the copy would have begun again elsewhere. That still happens if the donor itself restarts, and needs over two minutes to catch up.
- **It could have given up its own database** for too long a backlog. It goes back to work at half of that.
- **With several streams the WAL no longer goes first by itself.** On a narrow link it would have piled up on the donor.

[A majority that needs the recipient](bugs/majority-waits-for-a-transfer.md) waits as before.
