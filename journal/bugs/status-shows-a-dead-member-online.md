# `interlock status` showed a dead member as online

**State:** mended

**Found by** a test that killed two members and asked for the status at once. It failed 2 of 5 times.

**Cause.** `/group` answered from a listing up to 200 ms old.

**Fix.** A caller waits for the next visit to the members. Visits are as rare as before.

**Test.** `tools::command_line::status_shows_no_member_as_online_that_was_dead_when_it_was_asked`, which failed on `b3742c03`.

**Cost.** An answer takes up to 200 ms longer.
