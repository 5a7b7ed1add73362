# A client that accepts stale reads misses a sale

**State:** open

**Scripts:** `table-lock-passes-a-cut-off-member-and-a-number-is-sold-twice.py` (K26, and parts of K15 and K21)

**Found by** an independent review of the documents and the journal.

**How it shows.** With `local`, a client goes back in time when it fails over, and reads a table on a member that is cut off while another holds its lock. With `auto` too, a `TRUNCATE` destroys rows that an earlier `SELECT` missed.

**Cause.** Those reads pass no barrier.

**Considered.** A barrier for each is the default. [Statements that copy rows](stale-copy-commits-before-a-truncate.md) pass one.

**Test.** `open::modes::a_local_reader_does_not_go_back_in_time_when_it_fails_over`.
