# Beside other commits, a large `INSERT` asked its member about each row

**State:** mended

**Scripts:** `insert-asks-its-member-twice-for-each-row-beside-sales.py` (K277), `insert-beside-the-peak-never-ends.py` (K276)

**Found by** an independent test of 0.2.0 at its limits.

**How it showed.** Beside 400 sales a second of another table, an `INSERT` of 100,000 rows took 27 s and not 1.5. One that outlasted 3.7 million other writes slowed to 15 rows a second.

**Cause.** Past 8,192 rows, each row is checked from the transaction's start and from the position that the later rows share. A backend kept one batch of such checks, and sent it whenever the position
or the table changed. So each row asked twice, and a row of a partitioned table asked whenever the last had gone to another partition. Past the certifier's horizon, each question read the whole history.

**Fix.** `first_writer.rs` keeps a batch for each table and position, and sends them when they have 4,096 claims in all, or the statement ends. The history [is no longer scanned](old-transactions-take-gigabytes.md).

**Test.** `transactions::check_batches` counts how often the backend sleeps for 8,000 rows and for 32,000. Without the fix that was 14,527 times for the first. Its other test has a rival in each partition.

**Cost.** A statement that writes several tables may go on for up to 4,096 claims before it learns that it has lost, as one that writes a single table always did.

**What stays.** Past the horizon a batch is looked up in each segment of the history since the transaction began, and at the peak there is one more each second.
