# A member that skipped format 7 kept rights that the others had lost

**State:** mended

**Scripts:** `member-that-skips-format-7-keeps-other-rights.py`

**Found by** an independent test of upgrades.

**How it showed.** `interlock check` failed over two retired functions.

**Cause.** Formats 6 and 7 dropped them, and a direct upgrade from 5 did not.

**Fix.** Format 9 takes all rights on them away, and an older log's `GRANT ... ON ALL` gives none.

**Test.** `operations::upgrades::a_member_that_was_down_for_the_upgrade_ends_like_the_others` shows that the direct way leaves none.

**Cost.** None, since they only refuse.
