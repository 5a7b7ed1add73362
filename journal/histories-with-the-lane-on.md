# Recorded histories with lanes, convoys and batches

An independent tester recorded clients under faults, and checked each record against the promises. The checker shares no code with the project. The build was a debug one of the code of `1f548215`, with data in memory on a busy machine.
The mends of the attacks on [convoys](locking-convoys.md), batches and [lanes](short-path.md) came later, and have had no such run.

The tester added sales by key, with 15,700 reads within 20 ms of an acknowledged change; a hot counter with inserts; 2,575 updates of 20 to 500 rows; and 5,043 tries of `NOWAIT` or `SKIP LOCKED` just after a commit.
The new checks caught all four answers that were doctored. Faults were mainly kills, pauses, partitions, slow members and wiped disks. "Light" leaves out large jobs and most schema changes.

| Seed | Three members in the default mode, unless it says otherwise | Faults | Commits | In lanes | Ran ahead | In convoys | Verdict |
|---|---|--:|--:|--:|--:|--:|---|
| 101 | | 0 | 4,773 | 7,278 | 3,552 | 99 | **Failed** |
| 102 | Light | 22 | 10,060 | 18,307 | 9,233 | 632 | Passed |
| 103 | Light | 36 | 15,906 | 30,105 | 18,245 | 2,099 | Passed |
| 104 | Lanes forced | 26 | 23,174 | 45,217 | 25,355 | 1,857 | Passed |
| 105 | `interlock.locking`, light | 23 | 43,383 | 66,040 | 43,597 | 7,562 | Passed |
| 106 | Five members, light | 40 | 19,302 | 42,940 | 24,611 | 1,474 | Passed |
| 107 | Light | 57 | 43,104 | 85,115 | 51,535 | 3,521 | Passed |
| 108 | | 21 | 17,662 | 25,643 | 13,488 | 556 | Passed |
| 109 | Lanes forced, and commits that cannot be applied | 25 | 8,576 | 17,826 | 9,453 | 276 | Passed |
| 110 | Light | 27 | 11,692 | 18,528 | 9,970 | 1,052 | Passed |

The counts of statements and riders are lower bounds, since a member's counters start anew with it.

No commit was lost, no seat sold twice, no read stale, and no member differed. Seed 101 found that an ordered aggregate failed a statement which locked rows in batches. That is mended, and the later runs avoided it.

**Not explained:** in seed 101, with no fault, 30 writers of one hot row got about ten commits a second, and 920 times `53000`. Schema changes were running, and the machine's load was about 120.

**Not run:** optimistic and mixed modes, and real disks.
