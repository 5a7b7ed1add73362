# A true error about the schema comes only at the retry

**State:** open

**Scripts:** none (K75)

**Found by** the fuzzer. It is what remains of [true-error-passes-for-a-conflict](true-error-passes-for-a-conflict.md).

**How it showed.** A transaction with one snapshot had inserted into a busy table with a key, beside a schema change. It got `40001` for a table that had long existed.

**Cause.** That looks like a migration tool that has lost to its rival, which PostgreSQL would have stopped at the insert.

**Considered.** Nothing was built. To tell them apart takes a search of the index, which cannot be made while an error is reported. The detail has the true error.

**Test.** `open::gateway::a_true_duplicate_is_reported_beside_anothers_migration`.
