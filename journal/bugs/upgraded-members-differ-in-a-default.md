# After an upgrade, one member had another default

**State:** mended

**Scripts:** `upgraded-members-differ-in-a-default.py`

**Found by** an independent test of the operator's tools.

**How it showed.** Under an older build, a member missed a statement that added one column twice with `IF NOT EXISTS`. After the upgrade it gave new rows another value than the others did.

**Cause.** Those builds took the skipped clause's default (K175). The member replayed their statement by the mended rule.

**Fix.** A statement from before format 8 is replayed by the old rule.

**Test.** `operations::upgrades::a_member_that_was_down_for_the_upgrade_ends_like_the_others`, whose stored group de37ec2 has recorded again with that statement.

**Cost.** None.
