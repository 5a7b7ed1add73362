# An optimistic write keeps nobody from its row

**State:** a limit

**Scripts:** `optimistic-write-guards-nothing-and-a-number-is-sold-twice.py` (K21)

**Found by** an independent review of the documents and the journal.

**How it shows.** Two clients on two members both hold a row, and each sells the next number through a second connection.

**Cause.** Such a write takes no lock in the group.

**Considered.** [An attempt to lock it](locks-that-do-not-meet.md) failed. To take the lock is the default mode.

**What can be shown,** by an independent reading. Ann's write is answered with no message between members, so Bob's member cannot tell whether it happened, and must answer his write too. Each then commits through a second connection,
which nothing ties to the first. To fail their first transactions afterwards takes back neither sale. So no fix is possible **while a write is answered by its member alone,** which is what the mode is for.

**A fix does exist if that is given up.** Writes whose answers reach the client before the `COMMIT` could lock their rows, or fail at once if another has them. Only transactions that arrive whole would then stay optimistic.
For all others that is REPEATABLE READ, which a program can ask for today. The earlier attempt does not rule this out: it failed on tests which demand that such writers never wait. The bug stays because the customer's design is kept.

**Test.** `open::modes::an_optimistic_write_keeps_others_from_its_row`.

**A related case** is [a writer that passes a table lock](writer-passes-a-rolled-back-table-lock.md).
