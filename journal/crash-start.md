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
| Skip a range of LSNs at each recovery, and check each page as it is read | Not built. See below. |

The extension points PostgreSQL's link to `pwrite` at a function that raises a word in a file beside the witness. If the WAL reaches that word, the scan could find nothing, and is left out.
In every other case it runs, so the mark never condemns a database, and never changes a verdict. An index build or a rewrite writes pages ahead of the flushed WAL, so a crash in
such a moment still costs the scan. Our first guess was that the tests could stay only with some sampling. They stay as they are because they rehearse power cuts.

It costs a look at 24 bytes and one atomic operation for each page that is written, and one small flush at each start of PostgreSQL. A later PostgreSQL also writes pages with `pwritev`.
Until that is redirected too, the extension leaves the mark empty there.

| Read before PostgreSQL starts, after a kill, with 290 MB of data | Just after a checkpoint | After 3,000 sales |
|---|--:|--:|
| With the scan | 162 MB | 415 MB |
| With the mark | 155 MB | 171 MB |

## What is left: the power cut

A start after a power cut still grows with the data. We found one design that is as safe as the scan. Recovery would jump over more LSNs than can have been lost, and record that range.
A hook on reads would refuse any page whose LSN lies in such a range, before anything has used it, and a slow scan would retire the range. It needs a bound on the lost WAL, a way to make
PostgreSQL skip LSNs, and the same check in donors and backups, which read files past that hook. The ranges would be stored data that travels with a database.
