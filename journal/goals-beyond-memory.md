# The goals for large data, and where they stand

Nine goals were set for data beyond memory and for a member's return. This says what one machine can show of each. [the-hour.md](the-hour.md) is about separate machines.
New figures are of release builds without link-time optimization, on four cores of a busy machine. *Earlier* means that the linked entry's figure was not measured again.

| | At first | Goal | Now | Verdict |
|---|--:|--:|--:|---|
| A cold backlog with large deletes, against sales alone | 0.14 | 0.8 | [0.53](backlogs.md#a-second-round-in-release-builds), or 0.65 with two appliers | **Missed.** A job has one worker. The deletes' own CPU time allows 0.73 at most. Its rate rose from 9,700 to 14,900 sales a second. |
| A cold backlog, against the group's highest rate | 1.6 | 3 | 28,000 a second, from 15,000 | **Not shown.** The group's rate on that data needs a disk for each member. See below. |
| Return after two minutes away, in memory | 75 s at 16,000 a second | 30 s at 30,000 | 12.6 s at 5,000, from 18.6 s | **Not shown** at 30,000. See below. |
| Start after a crash | Reads the tables | Does not grow with the data | With 2.2 GB: 0.3 to 0.4 s until PostgreSQL starts, and 1.5 to 1.6 s after a power cut | Met if the machine stayed up. **Missed** after a power cut, where [no check that reads less is as safe](crash-start.md#the-scan-is-the-default-again). |
| Disk for a transfer, against the data | 2 | 1.25 | [1.2](donor-steps-aside.md), earlier | Met if the donor can step aside, and otherwise 1.8. |
| A transfer's speed | 365 MB/s | The disk's or the link's | 540 MB/s, earlier | **Not shown.** Both ends shared four cores. |
| Absence that the default log covers | 7 min | An hour | [3 h](log-retention.md) on 1.5 TB | Met by arithmetic. |
| Bytes written for a cold sale | 20.6 kB | 14 kB | [16.3 kB](checkpoints.md), earlier | **Missed.** Two random pages alone are 16 kB. |
| Rate within 50 ms with data four times memory | 0.55 | 0.8 | 0.52 to 0.62, earlier | **Missed,** as far as we know. Every member reads and writes the pages of every sale. |

## Three times the group's rate

Every member applies every sale, so a group at its peak already spends much of each member on apply. If the disk is the limit, a backlog can only gain the reads that clients' statements make.
So with enough appliers the ratio is set by what else a member does, and not by how well it applies. Three times takes a group that runs well below its peak.

## The return

One of three members was killed for 120 s at 5,000 sales a second, and came back under that load, 595,000 commits behind. It was online after 18.6 s with two appliers, and after 12.6 s with eight. That is one run each.

**With eight, the others' sales suffered:** 19 seconds had a p99 over 300 ms, and the slowest sale took 2.7 s. With two, none had. All three members and the driver shared the four cores, so we put that down to the appliers taking the others' time.
With two cores for the returning member alone, eight appliers, half the rate and a minute away, no second was that slow, and the slowest sale took 103 ms. This is why a member that shares its machine gets only one applier for each core of its share.

At 30,000 a second, 30 s means applying 150,000 a second. A running member's appliers spent 31 to 35 µs on a sale here, against a floor of 14, and this round did not lower that. Just after a start they spend 50 µs, with page images.
So it takes 5 to 7.5 cores of apply. A dedicated machine of eight now has the appliers for that, where it had four, but we did not run it.
