# A procedure that commits inside a loop over a slot's changes loses the rest at a conflict

**State:** open

**Scripts:** `procedure-gets-40001-after-its-slot-has-moved.py`

**Found by** an independent test of the feed.

**How it shows.** It met one sale and got `40001`. Its retry found the slot empty, so about 45 of 300 sales were counted. PostgreSQL waits for the sale, and counts all. 0.2.0 has it too.

**Cause.** Its first `COMMIT` moves the slot past all that it has fetched, and a later transaction of a procedure is not run again.

**Fix.** None has been tried. To move the slot only when the call ends would count the first sales twice. Left to try: run a procedure's later transaction again, or refuse its `COMMIT` while it has changes left.

**Test.** `open::feed::a_procedure_that_commits_as_it_goes_gets_every_change_of_its_slot_beside_a_sale`.
