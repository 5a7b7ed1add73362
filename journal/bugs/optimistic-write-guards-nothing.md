# An optimistic write keeps nobody from its row

**State:** open

**Scripts:** `optimistic-write-guards-nothing-and-a-number-is-sold-twice.py` (K21)

**Found by** an independent review of the documents and the journal.

**How it shows.** Two clients on two members both hold a row, and each sells the next number through a second connection.

**Cause.** Such a write takes no lock in the group.

**Considered.** [An attempt to lock it](locks-that-do-not-meet.md) failed. To take the lock is the default mode.

**Test.** `open::modes::an_optimistic_write_keeps_others_from_its_row`.
