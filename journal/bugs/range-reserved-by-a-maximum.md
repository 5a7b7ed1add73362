# A range that was reserved by a statement with `max(` in it, or by `RESTART WITH`, held numbers that had been drawn

**State:** mended

**Scripts:** none; what was left of [this](range-reserved-through-a-member-that-is-behind.md)

**How it showed.** A client drew a value that another member's lease had overtaken, and held no lock of its own. In a later transaction it reserved a range by a statement like
`SELECT setval('s', currval('s') + max(size)) FROM batch`, or by `RESTART WITH`. The range held numbers that the other member had given out.
And a `setval` to that very value, as a range of one or as the table's `max(id)`, set the sequence back below those numbers, so that `nextval` gave them out again.

**Cause.** `setval(max(id))` repairs a sequence and must not fail, and any text with `max(` passed for that. `RESTART` was not checked, nor was a value that did not exceed the session's.

**Fix.** The text no longer counts. The planner's hook marks a repair: the value is the `max` of a column that this sequence fills, or one more (`sequences/repairs.rs`).
If the session's value is overtaken, a repair does not set the sequence back below the other leases. Every other `setval`, and every `RESTART` of a sequence or an identity column,
gets `40001` if the sequence would go on from the overtaken value or from beyond it, also behind an `ALTER SEQUENCE` in the same transaction. The first value of a lease cannot be overtaken, so a reset to the start passes.
A range that is reserved [through two connections](range-reserved-through-two-connections.md) is still unsafe.

**Test.** In `data::sequences`: `a_range_is_not_built_on_an_overtaken_value_by_a_maximum_or_a_restart` and `a_sequence_is_not_set_back_below_values_that_overtook_the_sessions_own`.

**Cost.** Only for a session whose last value is overtaken, and until anybody leases again or it runs `DISCARD SEQUENCES`. Its repair leaves a gap. A `RESTART WITH` a higher value gets `40001`,
and so does a repair that goes through a variable or the client, as Rails' `reset_pk_sequence!` does, or by a column that neither owns the sequence nor has it as its default.

**A second attack.** We sent 22 repairs and resets, each from a session whose value was overtaken, and drew on both members after each. Django's passed, as did `coalesce(max(id), 0) + 1`,
`TRUNCATE ... RESTART IDENTITY` and a `RESTART` from the start. Five that the text had let through got `40001` on every retry: pgloader's, a maximum in `FROM` or `WITH`, `+ 1::int8`, and `greatest` with the sequence's
`last_value`. They now count as repairs, and are in the second test. A constant, as from Rails or `pg_dump`'s output, or `RESTART WITH` one past the maximum, still fails in such a session until it draws or reconnects, or anybody leases:
nothing tells it from a reservation that is sent again. [A lone client was refused too](lone-client-cannot-set-its-sequence.md). The two expected-to-fail tests became one with the same statements and more, which is stricter.
