# The commits of old transactions stopped all sales, and took gigabytes

**State:** mended

**Scripts:** `old-transactions-commits-stop-all-sales-and-take-gigabytes.py` (K267), also with `CAP=1`

**Found by** an independent test of 0.2.0 at its limits.

**How it showed.** 4,500 sales were open while 3.7 million rows were written. When they committed, no member sold anything for 10 to 15 s, and each grew from 170 MB to 2.9 GB. Under a limit of 2 GB all died.

**Cause.** Each such commit had the thread that certifies copy the state machine, with 2 MB of claims. It queued with that copy for one of two searches, each of which read every claim.

**Fix.** `Evidence` takes its permit first, and owns it. It copies only the records that it asks for, and looks them up by key. A segment on disk is sorted, and the first claim of each page stays in memory. Lookups have permits of their own, so they never wait for a large job's scan.

**Test.** `data::large::hundreds_of_old_transactions_commit_at_once_without_a_copy_of_the_history_each` fails on 0.2.0. `history::stored::tests` compares lookups with scans, and counts what they touch.

**Cost.** A segment is sorted before it is written, and the pages' first claims take 8 MB for 4 GB of history. Those files do not outlive a member, so no format changes.

**What stays.** If a job has meanwhile reserved the transaction's table as a whole, each such commit still reads that job's list of claims from the log, two at a time.
