# An outbox could not use `pg_logical_emit_message`

**State:** mended

**Scripts:** none. An operator's trial of the feed met the refusal.

**Cause.** A restore trusts the records of batches, which are logical messages in the WAL. Any role could have forged one, so the function was refused.

**Fix.** A client's message goes into the history, and never into the WAL. The writes before it are told first, so it keeps its place, even from a trigger.
One that is not transactional commits at once, as a write set of its own. Compiled code would find PostgreSQL's function by its symbol, so a backend that has met the function compiles nothing more.

**Test.** `feed::messages`, and the stories with messages in `feed::formats`. The test of restores asserted the refusal. `feed::messages` now asserts that no such text reaches the WAL.

**Cost.** The function returns the end of the last commit, and not the message's own LSN. It is still refused within a schema change.
