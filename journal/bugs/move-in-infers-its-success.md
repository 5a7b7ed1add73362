# `move-in` said "complete" of what it had not seen

**State:** mended

**Scripts:** `move-in-says-complete-after-a-failed-finish.py` (K301), `move-in-finishes-without-a-booking-after-compare.py` (K207), `move-in-overlooks-a-wider-membership.py` (K303), `move-in-computes-columns-and-checks-in-utc.py` (K305)

**Found by** independent tests of the connectors, of PostgreSQL's versions and of the product's assumptions.

**How it showed.** After a `--finish` that had failed, the next dropped every write since. After `--compare`, a row that was deleted in the group went unnoticed. So did a membership with more rights, and a generated day that was computed in UTC.

**Cause.** Success followed from stored flags, `has_ended` and `compared`, and from comparisons that left things out.

**Fix.**

- The stage `Ended` is deleted. Each `--finish` follows, compares and sets the sequences under its own lock. If the slot is gone, it compares every row.
- `--compare` puts statement triggers on the group's tables, which note any other session's write. An event trigger notes `ALTER TABLE` and drops. `--finish` compares those tables again, and any that has lost its trigger.
- Memberships are compared with `INHERIT` and `SET`, and rows with their generated columns. The command writes in the group's own time zone.

**Test.** `feed::finishing`.

**Cost.** The last step drops those triggers. If a reader is in the way for 2 s, or the drop takes 5, it leaves them idle, and prints the statement that drops them. `feed::moving_in::it_compares_while_the_old_server_is_written` showed that a finish reads no rows by a stray write that went unnoticed. It now makes that write pass for the command's own.

**Options that lost.** Refusing other writers would break a trial of the application on the new group. Comparing every row at each finish would give up the short pause.

**Limit.** A group cannot enable an event trigger `ALWAYS`. So a superuser's `ALTER TABLE ... USING` under `session_replication_role = replica` goes unnoticed.

**An independent attack** found that the drop of the triggers waited for any reader without end, and that such a session could also drop and add a column unnoticed. Both are mended: each trigger carries its table's name, columns and children. It also found that making 500 triggers in one transaction took minutes, so they are made 16 at a time. `--compare` still takes longer to begin than it did, by two schema changes for each table.
