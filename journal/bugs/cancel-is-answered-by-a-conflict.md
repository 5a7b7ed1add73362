# A statement that had been canceled got `40001`, and was run again by its client's retry loop

**State:** mended

**Cause.** A cancel ends the unit. If it came too late to stop the statement, and that then lost, the client got the conflict.

**Fix.** Until the next ReadyForQuery the gateway says `57014` in place of its `40001`, unless something has committed since the last one.

**Test.** `a_cancel_is_not_answered_with_an_invitation_to_retry`.

**Cost.** None.

**Independent attack.** Contended writes in five forms were canceled at random moments. `57014` came with a stored write only for a `DO` block that had already committed, as it may on PostgreSQL.
