# A statement that ran ahead lost its transaction in a hold-up

**State:** mended

**Found by** an independent test of statements that run ahead.

**How it showed.** A hung backend held up a member's applier, and the member stepped aside for a moment. Statements that wait for a barrier outlast that. One that had run ahead got `25006`.

**Cause.** Its row had last been released by a rollback, so its grant waited for the held-up commit. Waits for locks end when a member steps aside.

**Fix.** Such a grant is not given. The statement then waits at its barrier (`locks/src/manager.rs`). A grant can still wait if the manager has certified less than another member has applied. That, or a step aside within the run itself, ends the statement like any other wait for a lock.

**Test.** `manager::tests::a_conditional_request_holds_nothing_while_its_grant_would_have_to_wait`.

**Cost.** None.
