# A caught `25006` let a payment commit without its ticket

**State:** mended

**Scripts:** none

**Found by** an independent tester of the core.

**How it showed.** A member was cut off for a few seconds. A function drew from a sequence meanwhile, and its `EXCEPTION WHEN OTHERS` swallowed the refusal. The cut healed, and the `COMMIT` succeeded.

**Cause.** Only a caught `40001` failed the commit.

**Fix.** So does a caught `25006` or `57P03` of the member's own, at every isolation level (`transaction/doom.rs`). The commit gets `40001`.

**Test.** `transactions::caught_errors::a_caught_refusal_of_a_member_that_was_cut_off_fails_the_commit`.

**Cost.** Such a transaction must be run again whole. Going back to a savepoint is not enough.

**Independent attack.** The finder's script passes. Transactions that only read were not tried.
