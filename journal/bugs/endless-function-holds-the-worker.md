# A function that never returned kept all later concurrent indexes invalid on the other members

**State:** mended

**Scripts:** none. It is a sibling of [one-insert-stops-every-member](one-insert-stops-every-member.md).

**How it showed.** After one role's `CREATE INDEX CONCURRENTLY` on such a function, no other role's index became valid on those members.

**Cause.** One maintenance worker finishes indexes and analyzes tables, one after another, and with no limit.

**Fix.** Work that may call users' functions gets ten seconds. A build then goes on behind all other work, for twice as long each time, and keeps the entries that it has made.
A `VACUUM` or an `ANALYZE` is left to autovacuum (`schema/worker.rs`).

**Test.** `rights::functions::a_function_that_never_returns_keeps_no_other_index_from_being_built`.

**Cost.** A long honest build on such a table scans it again in each turn. Other work still waits for the turn that is under way, which may last about as long as the endless index has existed. Dropping that index ends the wait.

**Independent attack,** by reading only. Nothing was found. The only other user of the deadline is the applier, so calls do not nest.

**Mended later (K123).** That wait for ever longer turns, which the fix's author had noted, is gone. Only a build's first turn runs in the worker. The later ones run in a process of their own, one build at a time (`online/long_build.rs`),
and advice to vacuum that table waits for the turn's end. So other work waits ten seconds at most for each such index. The test is `rights::functions::other_work_does_not_wait_for_the_later_turns_of_a_build_that_never_ends`.

It costs one of `max_worker_processes` meanwhile. If none is free, the worker takes that turn itself, as before. Another long build that calls users' functions still takes turns with the endless one: a process for each would let one role use them all.
