# A backup, or a void, kept a `setval` without the commits before it

**State:** mended

**Scripts:** `operator-backup-has-a-later-setval.py`, `operator-voided-setval-stays.py`

**Found by** an independent tester of the operator's tools.

**How it showed.** A client emptied a table, and then set its sequence back. A backup from a member with one slow applier had the old rows and the sequence at 1. So had the members on which the `DELETE` was voided. Numbers were given twice.

**Cause.** A sequence's page is written in place. A second applier did that while earlier commits were missing, and no rollback undid it.

**Fix.** A write set that sets a sequence is applied alone, once all before it is visible. A lease may still run ahead, which leaves only a gap.

**Test.** `data::sequences_set::a_sequence_is_not_set_back_before_the_earlier_commits_are_applied`, which failed before.

**Cost.** At each `setval`, a member's appliers finish what is under way and run one batch for it.
