# A range that was reserved through two connections to one member held numbers that had been drawn

**State:** mended

**Scripts:** none; a part of [this](range-reserved-through-two-connections.md), which stays open

**Found by** the author, while mending [the check of `RESTART`](range-reserved-by-a-maximum.md).

**How it showed.** A client was told 41 by `nextval`, after another member had given out higher numbers. It sent `setval` to 1041 through another connection to the same member, and that succeeded.

**Cause.** Only the session that had been told the value remembered it.

**Fix.** The member remembers too, for five seconds, if its last draw from a sequence was told to a client. Any session's `setval` or `RESTART` is checked against that value (`ranges::check_other_sessions`).
If it is overtaken, the member gives up its lease and waits half a second. A new lease, by anybody, shows that clients are not taking turns, and the statement goes on. Otherwise it gets `40001`,
and the gateway does not run it again. A retry from `nextval` succeeds. A repair by `max(id)`, and a `setval` under a table lock, are let through as before.

**Test.** In `data::sequences`: `a_range_is_not_built_on_an_overtaken_value_through_another_connection_to_its_member`, which failed before, and `an_operator_sets_a_sequence_whose_last_value_was_overtaken`,
for what must still succeed. The test of the open bug now sends its `setval` to another member.

**Cost.** An operator's `setval` or `RESTART` to a higher constant can get `40001` in the five seconds after the last sale, if several members were drawing. It succeeds after that, or after a `nextval`.
With six clients on three members, 7 of 20 were refused when sent just as sales had ended. Beside running sales none of 30 was, and the slowest took 0.36 s. A sequence that only one member uses, or that `pg_restore` has just created, is not affected.
A draw that is told takes the lock on the member's leases once more. That was not measured.

**An independent tester of the fix,** on a release build with three members, found it incomplete. With no delay, no range through two connections to one member held a sold number (0 of 36), but on a follower that was 20 ms away
14 of 16 did, and 5 of 16 at 5 ms (`seq-pool-range-passes-on-a-far-member.py`). The member had not yet heard of the later lease, and took its own for the newest.
It now first catches up with all that was acknowledged before the draw, for a `RESTART` too. That costs a barrier, if the value was drawn a moment ago and behind none.
The test is `a_range_is_not_built_through_two_connections_to_a_member_that_is_behind`, which failed before.

The tester also tried what operators send. Within five seconds of an overtaken draw, `pg_restore --data-only` into existing sequences, a `RESTART` to the maximum plus one, and resets written as Rails and Sequel send them
got `40001` in both tries each, where all had succeeded before. `pg_restore --clean`, a restore after `TRUNCATE ... RESTART IDENTITY`, Django's statements for a reset and a flush, and `max(id) + 1` succeeded.

**Independent attack.** A second tester built 96 ranges on an overtaken value through two connections to one member, which was mostly 15 ms away or slowed, idle or under load. They used `setval` alone, in a transaction and in `DO`, and `RESTART`. All got `40001`, and the first tester's script passes.
