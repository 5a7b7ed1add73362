# `SKIP LOCKED` skipped a whole table, and two writers of one row deadlocked

**State:** mended

**Scripts:** `skip-locked-skips-a-whole-table-with-an-unusual-key.py`, `two-writers-of-one-row-deadlock-without-a-primary-key.py`

**How it showed.** With a primary key of `tsvector`, one locked row hid all others. The `numeric` keys 1 and -1 hid each other too. In a table with a unique column and no primary key,
the holder of a row got `40P01` when it went on to change that column.

**Cause.** A column whose comparison is unknown is left out of a key, and PostgreSQL's hash of a number leaves out its sign. That is safe for a claim, but the lock used the same key.
A row without a primary key had two locks, and a waiter kept one while it waited for the other.

**Fix.** Both kinds of row now have one lock, in PostgreSQL's modes, on the bytes of the columns that could be referred to, and claim that key as well.
A primary key that does not tell rows apart, which includes `jsonb` and `interval`, is claimed like any unique index. The key of a number has its sign.

**Test.** `transactions::as_postgresql::rows_are_locked_one_by_one_although_the_comparison_of_their_key_is_unknown` and `a_waiter_for_a_row_without_a_primary_key_is_not_in_its_holders_way`.

**Cost.** A claim or two more for such rows. Under an unknown comparison a new value still waits for those that have inserted rows of the table. Deleters now run side by side, so two that
go on to insert could deadlock, [until that was mended](deferred-value-waits-too-soon.md). A convoy that looks one up counts as reading its whole table. Claims have changed, so all members must be upgraded together.

**Independent attack.** The fix had made two writers deadlock that each update a row and then insert one. A kept value is now locked and claimed only at the commit. That is safe, since its claim is there for
an insert to lose to. It costs a round trip there, with locking on. The test is `transactions::as_postgresql::writers_that_update_and_then_insert_under_an_unknown_comparison_do_not_deadlock`.
