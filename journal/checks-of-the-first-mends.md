# Independent checks of 0.2.0, and of its first mends

Each check was made by someone who wrote none of the code, on real groups with four cores of a busy machine. Each find has a script and a control, and its own file in [bugs](bugs/README.md).

## Three searches of the release build of 0.2.0

| Part | What held | New bugs |
|---|---|---|
| The core, with recorded histories | 14 histories of 3 to 9 members on PostgreSQL 15, 17 and 18: 279 faults and 116,275 confirmed sales, with no loss and no wrong answer | 2: a crash at a rider's timeout, and an outage after a failed write of the log |
| Clients and connectors | 55,658 sales beside 43 faults and schema changes; about 650 programs against plain PostgreSQL | 8, all in the change feed |
| The operator's tools | Four histories with TLS, the feed and the archive; 14 restores and seven take-overs | 6: voters that go back in time (3), the archive (2), and `check` |

Thirteen are mended. Three of the feed's are open, and in the README. The search had not run dry.

## Five attacks on the mends, on debug builds

| Mends | Regressions | Gaps that 0.2.0 had too |
|---|--:|--:|
| Lanes and the pool | 3 | 0 |
| Copies, sites and disks | 1 | 2 |
| The feed, `move-in` and format 11 | 5 | 3 |
| Rights, refills and hidden names | 3 | 5 |
| The log's trust, voters that go back, and minor releases | 2 | 3 |

Every attack found something. All are mended but one, the replica that warns and later copies all the same.
The mends of what they found were merged first, and [attacked afterwards](checks-of-the-second-mends.md).
A real rolling upgrade from 0.2.0, forward, back, forward and finalized, lost nothing under a light load, once each on PostgreSQL 15 and 18.

Four replaced tests were read by a second person and found as strict. The tests of voters that go back were found too weak, and two cases were added. `a_restore_keeps_the_mode_that_its_group_had` now writes the locking line of 0.2.0 into its backup. A second reader found it as strict, except that the backup is of format 11, and saw a real backup of 0.2.0 keep its mode.

## What went wrong in the checking

- **From format 11 on, every test fails against the program of 0.2.0,** since the harness founds the group itself and that program refuses the label. Such a failure shows nothing. The tests were run again with the label set back, and two of them then passed without their fixes, and were mended.
- **The first run of most of the suite had five failures.** Three were effects of the mends of rights and refills. One was a hang that was left in a lane's takeover. One came of the [raise's rehearsal](format-11.md).
- **New tests were not run 30 times each,** for lack of cores. Some were never run without their fix: the simulations of kiosks and of failed flushes, those that need PostgreSQL 16 or later, and most cases that were added after an attack. Their scripts showed those bugs.
- **No mend's cost has been measured by itself.** [Their sum has](cost-of-the-mends.md).

## Leads that nobody has followed

- With a full pool, two sales in a convoy ignored their cancel and committed, once in 28 tries.
- In overload, 60 to 127 statements of a run waited over 15 s, against 12 on 0.2.0. That compared a debug build with a release build, before the pool's second mend.
- An `ADD COLUMN` takes 22 s beside 3,000 thinking kiosks, as on 0.2.0.
- A majority that crashes before it has flushed a schema change, and returns on a later minor release, can differ from a member that had flushed it and was down. By reading.
- A plain server's copy whose table and index are both cut short, with no vacuum since loading, founds a group without a note. Seen once.
- A takeover's update or delete can still wait for an optimistic writer, in a very short window. By reading.
- A founder may count as having resumed among suspects, and so stop as the false side when two histories meet. By reading.
- `move-in` does not name the old server's other publications, which stay behind. `pg_replication_origin_create` beside a `CREATE TABLE` is confirmed and lost. Each was seen once.
- An applier's description of a job dates from its trial, and `ALTER SCHEMA ... RENAME` does not take turns with it. By reading.
