# `interlock check` says that sound voters differ beside an index build

**State:** mended

**Scripts:** `check-says-sound-voters-differ-beside-an-index-build` (K353).

**Found by** an independent test of the operator's tools in 0.2.0.

**How it showed.** During or just after `CREATE INDEX CONCURRENTLY`, the check reports the index as missing on some members, and exits with 1. The manual's answer to a difference is to wipe a member.

**Cause.** Each member makes such an index valid in its own time, and `crates/member/src/check/schema.sql` lists only valid ones.

**Fix.** A member lists each index that it has yet to make valid by itself. The report names it with those members, and compares it only among the others. That holds for replicas too (K216).
The check does not wait for the build, which may take hours or never succeed.

**Test.** `operations::day_two::check_finds_no_difference_while_one_voter_still_builds_an_index`, and `an_unfinished_index_is_no_difference_and_hides_none`.

**Cost.** The catalog does not tell a build that is under way from one that has failed, or from an index that was [set aside](index-is-set-aside.md). Those are named too, and no longer fail the check.
A member of 0.2.0 that builds an index is still accused, and a check that it runs shows a newer member's index as `unfinished`, and as a difference.

**Independent attack.** A check on a member of 0.2.0 took the new word for a version of the index, and said that equal members differ (`check-in-a-mixed-group.py`). It is now sent only from format 11 on, so the mend holds once the upgrade is finalized.
The test is `no_member_of_format_10_is_told_of_an_unfinished_index`.
