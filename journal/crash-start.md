# Noticing lost WAL without reading the tables

**The problem.** After a crash the member looks for [a page that is newer than the end of the WAL](bugs/damaged-wal.md). It read every file that was written since the last checkpoint, and
sales touch all of them. That took 0.66 s at 0.5 GB and 2.1 s at 3.1 GB, so 8 to 27 minutes at 800 GB. The member does not vote meanwhile.

**What the scan is for.** The note of the flushed WAL trails by 200 ms, and a disk that drops flushed writes drops the latest notes too. A page that recovery will replay is harmless,
since its image in the WAL replaces it. The danger is a page that was first changed in the lost WAL, and written soon after. It can be anywhere, and nothing else on that disk need show it.

## Options

| Option | Verdict |
|---|---|
| Scan only if the WAL's end looks damaged | WAL that never reached the disk looks like a clean end. Less safe. |
| Read the first and last pages of each file, or a sample | It would pass our tests, which move first pages. It would miss one page in a hundred million. |
| Flush a note before each page that is newer than the last note | Exact on an honest disk, also after a power cut. But a disk that drops the WAL's flush drops that one too, and this is the case that the scan was added for. Less safe. |
| Scan in the background | Wrong answers until it ends. And new WAL uses the lost LSNs again, so the evidence is soon gone. |
| **Keep the highest LSN that was written in memory that outlives the processes** | Chosen. It does not depend on the disk. It is lost in a power cut, and the scan then runs as before. |
| **Skip a range of LSNs at recovery, and check each page as it is read** | Built for the power cut, and [off by default](#the-scan-is-the-default-again). |

The extension points PostgreSQL's link to `pwrite` at a function that raises a word in a file beside the witness. If the WAL reaches that word, the scan could find nothing, and is left out.
In every other case it runs, so the mark never condemns a database, and never changes a verdict. An index build or a rewrite writes pages ahead of the flushed WAL, so a crash in
such a moment still costs the scan. Our first guess was that the tests could stay only with some sampling. They stay as they are because they rehearse power cuts.

It costs a look at 24 bytes and one atomic operation for each page that is written, and one small flush at each start of PostgreSQL. A later PostgreSQL also writes pages with `pwritev`.
Until that is redirected too, the extension leaves the mark empty there.

| Read before PostgreSQL starts, after a kill, with 290 MB of data | Just after a checkpoint | After 3,000 sales |
|---|--:|--:|
| With the scan | 162 MB | 415 MB |
| With the mark | 155 MB | 171 MB |

## After a power cut: a gap in the LSNs

The scan in the background had two faults: pages were used before it came to them, and new WAL gave the lost LSNs to sound pages. So recovery now skips 16 GB of LSNs, and notes that **gap** in a file.
A page with an LSN in it can only come from lost WAL, however much later it is seen. The extension checks each page as PostgreSQL reads it, and brings PostgreSQL down before such a page is used. The member searches all
files meanwhile, and then deletes the note. Either finding makes the database a torn copy, as before.

**Why that is as safe.** Such a page does harm only when it is read. Until then every answer comes from pages that recovery has brought to the end of the WAL, and from commits that were applied again from the log.
The other checks, of `pg_xact`, of shrunken files and of the noted flush, still come first. So does the search of the smallest files, up to 1 GB, which covers the catalogs, and the whole of a small database. That is why the old tests are unchanged.

| How to tell a lost page from a new one | Verdict |
|---|---|
| A bitmap of the pages written since the start | A second power cut loses it, and with it the database. Power cuts come in pairs. |
| `pg_resetwal` after recovery, and a second start | Any size of gap. But the first start may log hint bits inside the gap, and a power cut during the reset leaves no checkpoint. |
| `pg_switch_wal()` a thousand times | It writes 16 GB of zeros, and pages change meanwhile. |
| **Add 1,024 sparse segments before PostgreSQL starts, each with one switch record** | Chosen. One start, 4 MB, and PostgreSQL replays them as its own. The first record goes last, so a crash leaves the WAL as it was, or whole. |

We had expected to need the same check in donors and backups. They need none: the note lies in the database, so it is copied with it, and whoever runs on the copy does the checking. `interlock eject` searches first.

One member on a busy machine and disk, two runs each. The table was all holes, which read at 2 to 3 GB/s, so this flatters the scan. The new build was a debug build.

| | Read before PostgreSQL starts | Until it starts | Until online |
|---|--:|--:|--:|
| The scan, 2 GB | 2,175 MB | 1.2, 1.3 s | 2.3, 4.3 s |
| The scan, 16 GB | 16,511 MB | 5.3, 9.0 s | 6.4, 10.0 s |
| A gap, 2 GB | 64 MB | 0.5, 0.6 s | 2.0, 15.4 s |
| A gap, 16 GB | 64 MB | 0.5, 0.6 s | 4.1, 6.6 s |

At first all four starts with a gap took 12 to 17 s. PostgreSQL deletes old segments before it is ready, with a flush for each. The member now deletes them as soon as the checkpoint is past them.
We did not find out why one run still took 15 s. Just above 1 GB a gap costs more than the scan that it saves. It pays from some tens of gigabytes.

**Limits.**

- A loss of over 16 GB of flushed WAL is missed if no page from its first 16 GB reached the disk, and none from the rest is in the smallest files. The scan at the start had no such bound.
- A member may serve for a while and only then turn out to need a transfer. Its answers were right, and its log is whole.
- A member that archives would have to store the 1,024 segments, and reads through `io_uring` pass the check by. Both still read everything first. So does a member with eight gaps open.
- The search begins again after each restart.
- A PostgreSQL that starts with a gap keeps the check until it next restarts. A lane cannot put a statement aside for the disk meanwhile, since its own redirection of `pread` finds that link taken.

## A second reading

The code was read against the source of PostgreSQL 15.16 and 18.2. Nothing was run on 18 then; the tests of `crash_starts` have since passed there.

**What holds.** The switch records, their checksums and their links are what `xlogreader.c` demands. Tables and base backups are read by `pread` or `preadv` only, also in the I/O workers of 18, which
inherit the redirection. A lane finds the link taken, so its reads are checked. Transaction ids of lost WAL are used again, but `TrimCLOG` and `ExtendCLOG` clear their status, and a page that names one is either replaced by its image or lies in the gap.

**What was less safe than the scan,** and now falls back to it:

| Case | Why |
|---|---|
| `disk_never_rolled_back` | "A page does harm only when it is read" overlooked that the finding also makes the member distrust its *log*. With this setting nothing else does, so it voted at once, with a log that may have lost acknowledged commits. |
| No note of the flushed WAL, and no mark | Nothing hints at the length of the loss. |
| A mark beyond the gap | The loss is known to be too long. |
| `max_wal_size` over 8 GB | The WAL since the checkpoint may be longer than a gap. |
| A gap from a donor, or from earlier settings, on a member that allows none | Only *making* a gap was refused. So `io_uring` read such a database unchecked. |

Two faults could have condemned a sound database, by letting PostgreSQL write its WAL inside a noted gap. The member did not check a record's link to the one before, so a leftover record could put its end of the WAL past PostgreSQL's.
And the note of a gap that a crash had left unmade stayed, if the next start searched everything. Such a search now closes all gaps.

**What is still less safe.** Nothing shows these before the tables are read, so they cannot fall back.

- A loss of over 16 GB that takes the note and the small files with it, as above.
- Until the search ends, an unsound database counts towards promise 1's majority, and can be copied. Donor and recipient then both need a transfer.
- A lost page of a large file that recovery replaces is no longer seen. It is harmless itself, but it used to give away a disk that may have done other damage.

## The scan is the default again

The three cases above were a known way to a wrong answer under default settings. We looked for a way to close each by construction.

| Option | Verdict |
|---|---|
| Write no page more than a gap past a flushed note | A disk that drops the WAL's flushes drops the note's too, and the bound with it. |
| Bound the loss by the time since the checkpoint, or by the group's log | Clocks are set back. Vacuums and rolled-back transactions write any amount of WAL without a commit. |
| A gap of 2^48 bytes, by `pg_resetwal` | It closes the first case only, and has the two faults in the table above. |
| Also refuse a page that is past the end of the WAL when it is read | At full load new WAL overtakes it in minutes, and the search of 800 GB takes an hour. |
| Serve, but neither count nor give the database away until the search ends | It closes the second case only. After a power cut on all, nothing commits until the searches end, so the gain is gone where it matters. |
| **Read everything first, unless the operator vouches for the disk** | Chosen. |

**No check can be as safe without reading the tables.** Take a disk that may drop any write, and a machine whose memory is gone. One state of that disk is an honest crash at some moment. Another is the same,
but for one page that was written later. They differ in that page alone, it can be any page, and only the second is unsound. So whatever decides before the member counts must read every page.
Our wrong guess was that "no page is used unchecked" is all that the scan gives. It also decides *before* the member counts.

So a gap now takes `disk_keeps_flushed_writes`. On a disk that keeps that promise no WAL is lost, and PostgreSQL itself assumes as much; the gap is then a second line of defence.
A member without the setting searches and closes any gap that it finds, from a donor or an earlier build, before PostgreSQL starts.

**The miss.** By default a start after a power cut grows with the data again: 8 to 27 minutes at 800 GB. A start after any other crash does not, thanks to the mark.
`by_default_a_large_database_that_has_lost_wal_is_never_used` loses 64 MB and 20 GB, with one page of a large file as the only trace.
