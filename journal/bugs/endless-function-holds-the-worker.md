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
