# What a small statement costs

## The problem

Ten look-ups by key in one transaction took 1.8 times as long as on PostgreSQL. The plan was to make the hooks' checks once for each transaction, but [they are 2% of a backend's time](turns-for-a-shape.md#each-small-statement).
That profile had looked only at backends. This time we counted every thread of the group.

## Where the time goes

A release build of `00249686`, three members, and three pgbench clients on a follower. A transaction is twelve round trips. The figures are µs of processor time for each, in three runs of 4 s.
The machine's load was over 100, so caches were cold and equal runs differ by up to twice. The threads that run whatever the load are left out.

| | Backends | Gateway | Consensus, on all members | Median sum, against PostgreSQL |
|---|---|---|---|--:|
| PostgreSQL 15 | 260, 298, 254 | | | 1 |
| Optimistic, in a lane, no barrier | 197, 220, 211 | 231, 254, 238 | 14, 20, 21 | 1.8 |
| The same, one barrier | 259, 285, 270 | 286, 316, 287 | 88, 125, 114 | 2.6 |
| Default mode, in a backend, no barrier | 436, 653, 329 | 297, 326, 262 | 38, 86, 35 | 3.0 |
| REPEATABLE READ, one barrier | 419, 499, 380 | 318, 352, 298 | 91, 106, 108 | 3.2 |
| Default mode, a barrier for each statement | 766, 711, 593 | 410, 457, 452 | 437, 444, 508 | 6.2 |

"No barrier" is `interlock.consistency = auto`. That build kept the default mode out of lanes.

- **The 1.8 is the gateway's hop.** A lane already runs these statements for less than PostgreSQL does.
- **The gateway makes no needless call.** A trace shows two reads, two writes and two waits for each statement, which is the least for a lone client through sockets.
- **There is no peak to remove.** In a lane's profile the gateway had 50% of the samples, 23 of them in the kernel. PostgreSQL's code had 19%, and our extension 11%. No function of ours had over 1.7%.
- **The default mode pays mostly for barriers:** about 45 µs of consensus for each statement, and as much again in the others, which we put down to more sleeps and colder caches. Three clients share hardly any barrier, and a crowd does.

## The floor

If the gateway's own code and the extension cost nothing, the kernel's part of the hop and PostgreSQL's own work would still take about 1.0 times PostgreSQL's time for a lone client, and two more wake-ups in each round trip.
So such a client cannot be faster than on PostgreSQL. A crowd can, since a lane then serves many statements with one read and one write.

## Options

None was built, so nothing was gained here.

| Option | At most | Why not |
|---|---|---|
| Check once for each transaction | 1% | Each check mends a wrong answer |
| Shared memory between gateway and lane | Under a quarter | It spares the wake-ups only while the lane spins, which costs a core |
| Hand the client's socket to the backend | The whole hop | The gateway could no longer hold replies back, or run a transaction again |
| Barriers by a lease | Half, in the default mode | No synchronized read may depend on a clock |
