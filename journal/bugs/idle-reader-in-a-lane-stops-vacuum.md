# An idle reader in a lane stopped vacuum on its member

**State:** mended

**Scripts:** `lanes/idle-reader-in-a-lane-stops-vacuum-on-its-member.py` (K258).

**Found by** an independent test under peak load.

**How it showed.** After one `SELECT` in an open block, that member's table of seats had over 500 pages, against 12 on the others.

**Cause.** A lane kept a transaction's first snapshot to its end, since a backend could import only a live one.

**Fix.** At READ COMMITTED a transaction keeps a snapshot only from its first write or row lock on, as in a backend. Its start travels apart from that, as a position and a list of running transactions.
A start whose list of subtransactions has overflowed is still kept, as in a backend.

**Test.** `transactions::lane_hand_overs::an_idle_reader_holds_back_no_vacuum_and_still_loses_to_an_earlier_writer`.

**Cost.** A lane that serves only readers takes a snapshot for each batch.

**Options.** Moving idle transactions to backends would give each thinking kiosk a backend.
