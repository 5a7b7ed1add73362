# A transfer that resumes, and sends only what differs

**The problem.** `pg_basebackup` can only start from nothing, so one cut link late in 800 GB cost an hour. A member that had
been away fetched what it already had. And a wiped member was seen to stay with a donor that gave 20 kB/s, while three fast ones were free.
[The protocol](../crates/member/src/transfer/README.md) is described beside the code. All figures are from one machine on which other work
kept the load average above 40, with each group on four cores.

| Option | Verdict |
|---|---|
| Keep the donor's backup open, and go on with it after a cut | Does not outlive a restart of the donor, which must keep all WAL meanwhile. |
| Filter the output of the stock `pg_basebackup` on the donor | Keeps PostgreSQL's own list of files and its verification, but can skip no read. A copy that resumes at 90% would read all 90% again. |
| `pg_rewind` | Needs a common WAL, and members have none. |
| Find pages by content at any offset | Rows hold the ids of the transactions that wrote them, which differ on each member. Rejected on paper. |
| **Each attempt is a new backup, which compares pages in place and skips files that changed on neither side** | Chosen. It trusts nothing that a crash could have left. It costs our own list of what to leave out, and our own page checksum. |

A page's LSN and checksum are sent rather than compared, since members set the same hint bits at different times. That has a unit test and no figure.

## What it saves

1.2 million bookings with an index on a random key, and 200,000 seats. The member missed 40,000 sales. One run each.

| The recipient | Size | Sent |
|---|--:|--:|
| Is empty | 434 MB | 434 MB |
| Wrote the same rows itself | 420 MB | 372 MB |
| Was once copied from this donor | 434 MB | 72 MB |
| Shares an ancestor with the donor, and both have applied sales since | 462 MB | 88 MB |
| The same, but the donor has run `VACUUM FREEZE` | 476 MB | 425 MB |
| Was killed at 76%, and missed 4,000 sales | 477 MB | 141 MB |

So **a member that has most of the rows need not have most of the pages.** The saving is real for a resumed copy, and for old data
in a group that adopted its database. It is about a tenth for data that came through the log. At this size it saved no time
worth naming: every row above took 2.5 to 4.2 s.

## What it costs

820 MB at the default rate, while the donor took 1,000 inserts a second. The two builds took turns.

| | Copy | p99 on the donor before | p99 during the copy |
|---|--:|--:|--:|
| `pg_basebackup`, 6 runs | 4.4 to 4.6 s | 4 to 18 ms | 14 to 17 ms |
| Page by page, 6 runs | 5.0 to 5.6 s | 4 to 37 ms | 10 to 23 ms |

The noise is as large as any difference in p99. We guessed that the extra 0.7 s was lost to flushes, and let the rate be made up for
250 ms in place of 50. The time stayed at 5.1 to 5.3 s, and two runs of three had a p99 of 95 and 164 ms, so that was undone.
Where the 0.7 s goes, and whether it grows with the size, is not known. A backup still begins with an immediate checkpoint on the donor.

## Which donor

To change donors is to start over, so both rules weigh that cost. A donor that is away is waited for as long as the partial copy took. A slow
one is left only if a whole copy from another would take under half the time that is left.

At first one slow window of 10 s was enough, and a donor that was paused for 11 s was left as slow, with all that had been copied. Now it takes two
windows, so a silent donor fails first, and is waited for.

## Under faults

Five members took sales and random `CREATE`, `DROP`, `TRUNCATE` and `VACUUM FULL`. One after another was wiped or lost its control file.
During its transfer it was killed or stopped, or its donor was killed, paused or lost its PostgreSQL. In two runs, 25 transfers met 64 such faults. After each,
the member had every acknowledged sale and `interlock check` passed. At the end `amcheck` and `pg_checksums` passed on all members.
No run dropped unflushed writes, so what a real power cut leaves was argued and not tested. It [has been since](bugs/stop-during-first-recovery.md).
