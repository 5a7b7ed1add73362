# Online soon after a crash

**The problem.** After a crash at full load a member took 13 to 45 s to be online, and the aim is 15.

## Where the time goes

One member with 2 GB of buffers was killed with 928 MB of WAL and 200 MB of log to read again.

| Step | Seconds |
|---|--:|
| Reading the log back, for the witness | 0.5 |
| Starting PostgreSQL, and its flush of the data directory | 0.3 |
| **Replaying the WAL** | **5.5** |
| The checkpoint at the end of recovery | 0.3 |
| Certifying the log again | 0.9 |

The replay is one process that waits for nothing: 11.6 million records of 82 bytes, at about two million a second here, and half that on our virtual
machines. With `max_wal_size` at 2 GB there are always 1 to 2 GB to replay under load. In a group, each second of that also adds to the backlog.

| Option | Verdict |
|---|---|
| `recovery_init_sync_method = syncfs`; certifying during the replay | At most 0.1 and 0.9 s to gain. Not done. |
| `recovery_prefetch = off` | 6.3 and 4.7 s of processor time against 5.6 and 4.8. Nothing. |
| `checkpoint_timeout = 30s`, its least | By arithmetic 40% less at 30,000 sales a second, and nearly nothing at the peak. |
| A small fixed `max_wal_size` | With data beyond memory the WAL is mostly images of pages. Those replay fast, and each checkpoint causes more of them. Rejected on paper. |
| **Move `max_wal_size` so that it holds 8 million records** | Chosen, and later [replaced](checkpoints.md): 640 MB for small records, and 2 GB as before from about 260 bytes a record. |

## What it gains and costs

One member under `interlock bench`, killed just before a checkpoint ended, which is the worst moment. One run each, on a busy machine: compare the
processor times, since the first run shared its cores with tests.

| `max_wal_size` | WAL to replay | Processor time of the replay | Online after | WAL for a sale | Pages that checkpoints wrote, for 1,000 sales |
|---|--:|--:|--:|--:|--:|
| 2 GB | 1,900 MB | 19.8 s | 41.5 s | 1.27 kB | 67 |
| Moved; it settled at 896 MB | 830 MB | 6.0 s | 7.6 s | 1.48 kB | 119 |

Checkpoints came 2.7 times as often.

**Not measured:** a group on separate machines at full load, where the member must also catch up, and what the extra checkpoints do to
p99. By arithmetic such a member is online after 10 to 20 s, so the aim is met only part of the time. Setting `max_wal_size` turns the rule off.
