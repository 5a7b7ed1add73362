# A lane dates a block from its first statement

**State:** mended

**Found by** forcing the suite's statements into lanes.

**How it showed.** `now()` was the time of the block's first statement, and not that of its `BEGIN`.

**Cause.** The gateway answers a `BEGIN` itself. It told a backend when that was, but not a lane.

**Fix.** Each statement of a block tells the lane too. A backend that takes over keeps the lane's date.

**Test.** `transactions::lane_answers::a_block_dates_from_its_begin_in_a_lane_and_after_it`.
