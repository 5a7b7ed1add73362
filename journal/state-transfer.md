# State transfer, copies and adoption

`crates/member/src/transfer/README.md` has the protocol and what was rejected on paper. The figures are
single runs on a 32-core virtual machine that other work kept at a load average of 45 or more.

## Stock `pg_basebackup` through a tunnel

This has since been [replaced](resumable-transfer.md), and so has [the way that copies are recognized](transfer-decisions.md#recognizing-a-copy).

It already limits its rate, verifies checksums and streams WAL, for every version of PostgreSQL. It
lacks a way to reach a server that has no port, so each of its connections is carried over one of the
members' streams. The price is that a transfer which fails starts again from nothing.

A follower of five was wiped under 8,000 sales a second. It copied 192 MB in 2.3 s, and was online
3.6 s after its start. The others' worst second had 7,422 commits, 93% of the rate, and the check
passed. The most that has been transferred is 2.4 GB; the figures for 800 GB in `docs/operations.md`
are arithmetic. In the same group 1.47 million sales made about 470 MB of log, 320 bytes each.

## Flushing the copy

On a busy disk, a transfer of 30 MB once took 8.2 s. An empty database is 997 files and directories.
Seconds to flush them, three rounds:

| Method | | | |
|---|---|---|---|
| One after another | 0.55 | 0.91 | 1.12 |
| Start all writes with `posix_fadvise`, then one after another | 0.19 | 0.45 | 0.41 |
| **16 threads** | 0.13 | 0.38 | 0.14 |
| Both | 0.20 | 0.22 | 0.18 |
| `syncfs` | 4.24 | 0.20 | 0.18 |

`syncfs` waits for everyone else's writes too. The advice, which was tried first, also drops the pages
that PostgreSQL is about to read. None of these rounds was as slow as that transfer, so the flush is
only the suspect there.

### All at once stalls the neighbours

The small transfer hid something that one of 2.2 GB showed: the group's rate collapsed as the copy
ended. `pg_basebackup` leaves everything in the page cache, and flushing it at once held up every log
on that disk, which on one machine is all of them. The copy is now flushed every 25 ms as it arrives.
Three members, 10,000 sales a second, a follower wiped; the two builds took turns, after the first run:

| Flushed | Copy | Fewest commits in a second as the copy ended |
|---|---|---|
| At the end | 14.9 s, 15.2 s, 15.7 s | 2,463; 1,618; 4,911 |
| As it arrives | 14.0 s, 13.7 s | about 8,000; 9,941 |

The first run of the new build says little: the load average was 123, and the group was below the
offered rate before the wipe and throughout. In the second, the member was online 17 s after the copy
began, and no second from the copy's start onward fell below 9,851. The second of the wipe itself had 6,932,
while a third of the clients moved and 2.4 GB were deleted from the shared disk.

## A copy put back

The consensus layer copes with a disk that is old. A directory that was copied with `cp` while its
member ran is worse than old: its WAL may end before pages that were copied later, and PostgreSQL
recovers from that without a word. Finding such pages means reading the whole database, and would still
miss a checkpoint that fell inside the copy. So the member asks only whether this is a copy, and whether
it was taken after a shutdown, and if in doubt takes a donor's database.

The first fingerprint was the inode and time of birth of `pg`. Reading it over showed that a copy
written over the original keeps both, so it is now the `ctime` of a file that PostgreSQL never changes.

## Adopting a database

A physical copy, because a dump and restore of 800 GB takes far longer and would pass through the log.
**Bug, caught by the adoption test:** the first insert into a serial column failed with "cache lookup
failed for function 1574". The extension gives `nextval` a new OID, and stored defaults held the old.
The extension's `sql/20-sequences.sql` now rewrites every stored expression.

## Removing the last member that has the data

A newcomer was made a voter as soon as it has the log; in one test's log that was 8 s before it had the
database. An operator who replaces members one by one, watching only the voters, could remove every copy
of the data. A removal is now refused unless another member is online. Since `b5455cc` a newcomer also
waits for its database before it votes.
