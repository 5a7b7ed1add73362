# After a restore, an old void could pass for a new one, and members differed

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** A member that had applied a voided commit kept it, and stayed online. The void's position was that of one from before the restore.

**Cause.** A member shows that it left a commit out by a row in `interlock.voided` with the void's position. Positions begin anew in a restored group, and the old rows stayed as they were.

**Fix.** `init --from` negates `voided_at` in the old rows.

**Test.** `faults::voiding::no_void_in_a_backup_can_pass_for_one_of_the_restored_group`. It checks the rows. To make two positions meet took the tester 150 voids and several rounds.

**Cost.** None.

**Independent attack.** The finder's script passes. Nothing more was tried.
