# Comparing the members in the background

A member whose data had diverged was found only when a commit needed a row that it lacked, or when somebody ran `interlock check`. That command reads the
whole database in one snapshot, which on 800 GB holds back vacuum for hours and ends at the first schema change. So nobody would run it.

## How to cut the work

These were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| A running hash of each table, kept by the appliers | It costs every commit, and hashes what should be on disk and not what is. |
| Ranges of pages | Members store rows in different places, since each also holds its own clients' rolled-back versions. |
| Buckets of a hash of the key | Each bucket takes a scan of the whole table. |
| **Ranges of a key, each at a mark of its own** | It is slow where keys are random and the table is not cached, and it needs an index. |

The leader reads first, until two seconds of the budget are spent, and then tells the others where it stopped. A fixed number of rows would have let all read at
once, but bounds neither bytes nor pages. The price is that the others' snapshots live twice as long.

The state is not in the log. It may be lost at no risk, so it is a small file on each member, and the copy with the higher serial number wins. That added no command to the log, and nothing to the checkpoint.

## No false alarm

- Rows are hashed in the form in which they travel, not as text, so that PostgreSQL's version and settings do not matter. Definitions can only be had as text, so they are compared only within one version.
- `interlock check` locks every table while the appliers wait. A slice takes only its snapshot then, and afterwards asks whether a schema change has touched its table since.
- An index that is not valid on some member is left out, since each builds it in its own time.
- A difference must be seen at two marks, with the same minority. It clears only when that minority has taken part and agreed, so stopping the bad member does not silence the alert.

The status needs no credential and holds no row data, and a key is row data. So the status and the log give a range by the numbers of its rows, and only `interlock check --found` gives the keys.

## What it costs

Commit `0fdee2c`, a release build, on a 32-core machine that other work held at a load average of 115 to 190. Two groups of three ran side by side for 40 s, with a million seats,
one without the comparison and one that compared without a break at 8 MB a second.

| Sales offered | p50 in ms, off | on | p99 in ms, off | on |
|--:|--:|--:|--:|--:|
| 500/s | 10.9 | 10.9 | 63.5 | 53.0 |
| 500/s | 25.9 | 25.2 | 133.1 | 133.1 |
| 500/s | 11.3 | 11.3 | 41.0 | 50.2 |
| 3,000/s | 63 | 65 | 377 | 651 |
| 3,000/s | 2,245 | 3,015 | 5,014 | 5,669 |
| 3,000/s | 1,344 | 1,745 | 2,376 | 2,867 |

At 500 a second no cost shows through the noise. At 3,000 both groups were at or past what the machine had left, so latency there measures a queue. The group that compared had the longer
one each time, and in the two overloaded runs sold 2.0% and 0.8% less. **The effect on a p99 of a few milliseconds, on a quiet machine, has not been measured.**

Marks held up each member's appliers for 52 to 102 ms in a whole run, or about 0.2% of the time. Reading 256 MB of small, cached rows took about 3 s of processor time, which at
8 MB a second is a tenth of one core. No slice seemed to differ in any run. The 28 hours for 800 GB are arithmetic: the largest data set was 63 MB.

## Wrong guesses

- Rechecks first came before the pass whenever they were due. One large table without a key rests for longer than the interval between rechecks, and would have starved the pass. They now take turns.
- The page first summed the members' own counts of commits. A member that restarts loses its past, so a steady 400 sales a second looked like a climb from 240. The line now shows the commits that the log holds.
- A recheck first replaced the minority with whatever it found. With one of three members down, that was a tie, and a sound member was blamed too. A test under load showed it. While members are absent, a recheck now adds nobody to a minority that still differs.

## An attempt to break it

Someone who wrote none of it ran passes without a pause, on PostgreSQL 15, beside truncations, rewrites, concurrent index builds, renamed labels and changes of roles, and over some 35 types. That raised no alarm.
A page with a bad checksum, a zeroed page and a zeroed page of TOAST were each found, and blamed on the right member.

**The guide's own way to a new C library raised a false alarm.** A member that has rebuilt its indexes has other rows between the same two keys, and was named as differing.
A digest of a part of a table now carries the fingerprints of the sort orders in use, and is compared only with its like. The locks that reading the schema takes, and what is not compared, are among the known defects.
