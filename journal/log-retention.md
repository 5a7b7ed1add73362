# How much log to keep by default

**The problem.** The default of 4 GB lasted seven minutes at 30,000 sales a second. A member that was away for longer needed a state transfer,
which takes hours at 800 GB, though its peers' disks had hundreds of gigabytes free. The same 4 GB was too much where many members shared a disk:
sixty of them would take 240 GB.

## Options

These are by arithmetic. An hour is 35 GB.

| Option | 800 GB of data on 1.5 TB | Sixty logs on 250 GB | Verdict |
|---|--:|--:|---|
| A fixed 4 GB | 7 min | Full from 10 GB of data | The old default. |
| A fixed 100 GB | 3 h | Full | Rejected. |
| A tenth of the volume | 4 h | Full | Rejected. It knows nothing of its neighbours, or of the database. |
| A share of what is free at the start | 3 h | Full | Rejected. All start on an empty disk. |
| **A third of the room, looked at all the time** | 3 h | 4 GB each, and less as the disk fills | Chosen. |

The room is what is free plus the log's own size, so a log's growth does not move its own target. A log within a third of that is at most half as large as
what is free. That holds for each of any number of logs, with no talk between them. A third, and not a half, because a member that applies too slowly
keeps up to twice its retention before it gives up. Past 4 GB a log also leaves a tenth of the volume alone, so it is never what takes a large disk over 90%.
The upkeep thread looks after each 256 kB that is written, and every 11 s at the latest. That is one `fstatvfs`.

## What else went by the retention

- **Giving up a backlog.** A member compared its log's size with the others'. Retentions now differ, so one with a small disk would have waited to pass
  its peers' 100 GB, and filled its disk first. Members now tell each other by how much they are over their own retention.
- **A retention that falls must not discard a database.** Our first plan used the moving figure everywhere. A disk that a query had filled would then have made
  a member with 32 MB of backlog give up its database. So backlogs and jobs are judged by the larger of the retention and the old 4 GB.
- **The certifier's checkpoints** are a quarter of the retention apart, since the log cannot be trimmed past the last. They follow the moving figure.
- **History for old transactions** keeps its 4 GB. It is on the database's volume, which may be another.

## Costs and limits

Until a log has reached its retention, no segment is recycled, so each is filled with zeros first. That doubles the log's writes for up to three hours, where it did for
seven minutes. A log cannot go below its open segment and its spare, of up to 32 MB each. A quota that `statvfs` does not show is not seen.
A member does not keep more because another is away. No return from an hour of log was run for this change.
