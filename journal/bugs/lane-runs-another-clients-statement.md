# A lane ran another client's statement in place of a sale

**State:** mended

**Scripts:** `lanes/lane-runs-another-clients-statement-and-loses-a-sale.py` (K249).

**Found by** an independent test of lanes.

**How it showed.** An `INSERT` with a `serial` got no error and the tag `SELECT 1`, and nothing was stored: 9 of 1,915 with no fault, and 25 of 25 on slow disks.
It took 512 other texts in the lane while the insert waited for its number. Trace ids in comments give those.

**Cause.** The gateway gives the number of the least recently used text to a new one. A statement that was put aside, for a value or a page, looked its number up again at each start.

**Fix.** A number is looked up once, when its request arrives. What is put aside holds the statement itself (`Progress` in `extension/src/lane/mod.rs`).

**Options.** Never to use a number twice would end the loss too, but send each such insert to a backend.

**Test.** `transactions::lane_backend::a_statement_that_is_put_aside_keeps_its_text_when_another_gets_its_number`.

**Cost.** None.
