# An insert used a number that was drawn past a table lock

**State:** mended

**Scripts:** `lanes/lane-draws-past-a-table-lock-and-repeats-a-number.py` (K252).

**Found by** an independent test of lanes.

**How it showed.** An export up to `max(number)` under `LOCK TABLE` missed tickets for good, and a `setval` under that lock repeated numbers.

**Cause.** A statement holds no table while it waits for a value, or for a backend. Only a schema change made its values stale.

**Fix.** A value notes how often the member had reopened a table when its statement began, and is stale once its sequence or one of its statement's tables has been reopened. A statement that finds one of those closed draws nothing in the lane. The statement keeps its snapshot in the lane, so its table is claimed from before the draw.
A backend also drops the value unless the member has held the group's table locks ever since.
An applier may wait for that snapshot while the draw waits for the applier. So a lane that is asked for an applier's blockers sends its waiting drawers to backends. That is by reading, and has no test.

**Test.** `transactions::lane_parity::with_a_full_pool`.

**Cost.** A table lock that begins and ends while an insert draws skips that insert's values. The end of any sends the inserts that are under way in lanes to backends. A backend asks its member once for each value that it inherits.

**Options.** Keeping the tables while the statement is aside, and handing them over, would skip no value. But a first statement that falls back would then need its lane until it has a backend.

**A regression.** At first the end of any table lock made every value stale, even if it came before the draw, while the statement was being planned. A lock outlasts its owner's commit for a moment on other members.
So under load, 30 of 562 draws that followed an acknowledged `ALTER SEQUENCE ... RESTART` skipped the first value, none of 388 on 0.2.0, and none of 710 with this mend. `a_range_is_not_built_on_an_overtaken_value_by_a_maximum_or_a_restart` failed once for it.
Its own test is `the_end_of_another_tables_lock_skips_no_value`. Two that held the sequence's lock across the whole statement passed without the mend, since a request for values opens the sequence.
