# A slow member filled its disk with log

**State:** mended

**Scripts:** `slow-member-fills-its-disk-with-log.py`

**How it showed.** 178 MB of log under a retention of 8 MB, and growing.

**Cause.** The log is never trimmed past what the member has applied, and nothing bounded that backlog.

**Fix.** Once its log has gained a whole retention on the others' (32 MB at least), the member takes another's database, which frees the log (`flow/backlog.rs`).
It does so only while a majority is online without it, since it counts for no commit meanwhile.

**Tests.** `a_member_that_cannot_keep_up_takes_a_database_instead_of_filling_its_disk`, and that of `flow/backlog.rs`.

**Cost.** The disk needs room for twice the retention, besides what piles up during a transfer. A member that stays slow is given a database again and again.

**Independent attack.** By reading only. The database is given up only while a majority of the other voters is online. The price is real, though: if one of three dies during such a transfer,
[the majority waits for it](majority-waits-for-a-transfer.md), where the slow member's log would have counted.
