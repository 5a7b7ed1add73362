# A slow lane skipped values of a sequence

**State:** mended

**Found by** a second reader of the tests, and then by a whole run on an overloaded machine. There `all_members_count_as_one_and_no_reading_is_behind` drew 5,080 for 5,079. The leader had just handed over, which may skip values too, so the cause is inferred.

**Cause.** The gateway gives up a statement that has waited 100 ms for its lane, and a backend runs it. The lane went on, and drew for an answer that nobody took. A member that far from the leader lost a value at every try.

**Fix.** A lane draws only with the gateway's leave, and a statement that has that is not given up. The first run of a text asks for it (`gateway/src/lane/multiplexer.rs`).

**Options.** The lane could say that it is drawing, and not draw after a deadline. That leaves a race with a lane that is not scheduled.

**Test.** `transactions::distant_locks::a_lane_that_is_far_from_the_counter_skips_no_value`.

**Cost.** One more run of each text in each lane. A statement that draws waits for a frozen lane, as it would for a frozen backend.
