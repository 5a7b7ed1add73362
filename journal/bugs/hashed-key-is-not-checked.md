# A read by a hashed key was checked under another key

**State:** mended

**Found by** an independent test of statements that run ahead.

**How it showed.** `SELECT ... WHERE id = hashtext($1)` of a `bigint` key missed a commit that had been acknowledged, if the hash was negative. A convoy's followers use the same checks, so by reading they could miss one too.

**Cause.** We took the datums of `smallint`, `integer` and `bigint` to be equal whenever their values are. But `hashtext()` returns an unsigned datum, and PostgreSQL reads only its lower half.

**Fix.** The sought value is first widened by its own type (`extension/src/capture/reads.rs`).

**Test.** `transactions::lane_run_ahead::a_negative_hash_finds_the_row_that_was_just_added_under_a_wider_key`.

**Cost.** None.
