# A default `COMMIT` lost over a sequence that it had drawn from

**State:** mended

**Scripts:** `commit-fails-over-a-sequence-after-a-savepoint.py` (K152) and `alter-sequence-passes-a-large-commit-and-fails-it.py` (K153), from independent tests of sequences. Before those (K2), [recorded runs](../independent-check.md) showed it twice, in seeds 25 and 29.

**How it showed.** A clerk's `COMMIT` got `40001`, naming a sequence that another client altered at about that time. Once no fault was in force.

**Cause.** The two had different messages, and different causes. Both were found by reading, from the record.

1. After any `LOCK TABLE` in a weak mode, the commit claimed *every* relation that it held in that mode. Where nothing had noted a position, that was from the first snapshot. A draw holds its sequence in
   `ROW EXCLUSIVE` mode, so it lost to an `ALTER SEQUENCE` that had ended before it. So did an insert into a partition, after an index build there, and an `ANALYZE`.
2. A write set that waits at a fence, and a job, stay users of their tables, by the keys that they share. A draw shares the key that stands for `ROW SHARE`, which the mode of `ALTER SEQUENCE` lets pass.
   So the change went ahead. In seed 29 all writers of one table on that member waited a second after a restart, which fits a fence that an absent member had left.

Looking for their like found two more:

3. Renaming a schema, or altering a domain of a table with a serial column, stopped the sequence's drawers without waiting for them.
4. The rollback to a savepoint released a draw's lock, and kept its claim.

**Fix.** Only the tables that `LOCK TABLE` or `ANALYZE` locked are claimed for it, from that statement on. In the group, a lock that stops draws is `EXCLUSIVE`.
A change that stops draws without a lock takes that one at its `COMMIT`. A draw locks its sequence for the whole transaction, as PostgreSQL's does.

**Tests.** In `ddl::bystanders`: `a_weak_lock_by_name_does_not_date_back_the_locks_that_follow_it`, `a_commit_that_waits_at_the_fence_of_a_batch_keeps_its_sequences`
and `whatever_stops_the_draws_from_a_sequence_waits_for_its_drawers_verdict`. And `data::sequences_order::a_draw_keeps_its_sequence_from_being_altered_past_the_rollback_to_a_savepoint`.

**Cost.** The `COMMIT` of a schema's rename waits for those who have drawn from its sequences. On PostgreSQL it does not.

**Tried and failed.** Dating a weak `LOCK TABLE` from its statement at REPEATABLE READ too. A test rightly wants a holder to lose whose one snapshot misses the last holder's commit.

**Wrong guesses.** That the deputy's patience with a late hand-off had run out, and that the drawer took the sequence for its own.
