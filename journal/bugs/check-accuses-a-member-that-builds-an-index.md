# `interlock check` says that sound voters differ beside an index build

**State:** open

**Scripts:** `check-says-sound-voters-differ-beside-an-index-build` (K353).

**Found by** an independent test of the operator's tools in 0.2.0.

**How it showed.** During or just after `CREATE INDEX CONCURRENTLY`, the check reports the index as missing on some members, and exits with 1. The manual's answer to a difference is to wipe a member.

**Cause.** Each member makes such an index valid in its own time, and `crates/member/src/check/schema.sql` lists only valid ones.

**Fix.** None has been tried yet. Left to try: leave out an index that any member is still building, or wait for it.

**Test.** `open::tools::check_finds_no_difference_while_one_voter_still_builds_an_index`.
