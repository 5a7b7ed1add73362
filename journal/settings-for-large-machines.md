# Settings for a large machine

**The problem.** [The first hour](the-hour.md) was limited by its disks. An account of its pages showed that a timetable that opens reads almost nothing, and that its cost is our checkpoints.
Those came [every 30 s](checkpoints.md) on any machine, and at 30,000 sales a second the WAL's 4 GB would have forced one every 12 s.

## Each change by itself

One member with a quarter of its 1.8 GB in memory, at `13201e79`, with checkpoints spaced by the number of sales to stand for 800 GB at 30,000 a second. Single runs, on a busy machine.

| Change | Long haul | Opening | Verdict |
|---|---|---|---|
| Checkpoints 5 minutes apart | Writes −8%, WAL −24% | Writes −55%, WAL −50% | Chosen, where there is room |
| 15 minutes apart | | Both about −72% | Recovery is too long |
| Buffers of 75% of memory, not 25% | Reads −13% | Reads −89% | Chosen, as two thirds of what is beyond 4 GB |
| A background writer without its cap | Writes by appliers and clients fall from 2.45 to 0.02 a sale | | Chosen; p99 did not gain there |
| No page images | Bytes −23%, random writes 0% | | No: a power cut could tear a page on every member |

## What we chose

- **Only a dedicated machine gets them.** A member that shares its machine cannot know what the others need, and a hundred members run at once in the tests.
- **Two thirds, not three quarters.** Backends, vacuum and the member's own queues need the rest, and a member that runs out is killed. The 4 GB keep a small machine as it was.
- **The interval follows the room for WAL:** 30 s for each 4 GB, as before, up to ten times that. Five minutes with too little room would have been paced by the WAL, which [did harm](checkpoints.md).
  The room is an eighth of the free disk, so that an upgrade does not fill it. It is also half of memory's size, so that a small machine keeps its quick start.
- **The price** is a longer start after a crash under load. Replay ran at about 50,000 sales a second, so a crash at the peak costs up to five minutes. No commit is lost by it.
- **A gap in the LSNs** is twice `max_wal_size`, and at least 16 GB. It goes by the most that the default could be, since the free disk differs between two starts.
- **The warning that a group could not lose a member** showed 0.69 in the hour that the disks limited. It now counts a core that waits for the disk as busy. A disk's own "busy" share says nothing of one that serves many requests at once.

## On separate machines

Five members of `eead7020` applied the same [opening](the-opening.md) at 7,000 sales a second, each with settings of its own, in 3 GB of memory. The figures are of two minutes, so they hold no second long checkpoint, which flatters those.
Then two were killed, and started at once under the load.

| Buffers | Checkpoints | Reads a second | Writes a second | MB/s written | WAL, MB/s | Online after a kill |
|---|---|--:|--:|--:|--:|--:|
| A quarter | 30 s | 9,600 | 8,100 | 90 | 19.0 | |
| A quarter | 5 minutes | 9,800 | 8,200 | 80 | 6.8 | 46 s, with about 150 s of sales to replay |
| Half | 30 s | 8,100 | 6,000 | 81 | 19.9 | 20 s |
| Half; two members | 5 minutes | 7,500 and 8,300 | 5,800 and 6,300 | 55 and 61 | 6.0 and 6.4 | |

Long checkpoints cut the WAL by two thirds, and larger buffers cut reads by 18% and writes by 26%. That is less than above, since here the pages in use did not fit the buffers.
Over the hour that followed, with whole checkpoints and more data, the WAL was 12.5 MB/s.
