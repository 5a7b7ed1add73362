# A restore took the history that had been given up

**State:** mended

**Scripts:** `restore-after-a-vouch-takes-the-abandoned-history.py` (K290). K206 is the same after `recover` or a take-over.

**Found by** an independent test of the operator's tools, and the checks before 0.2.0.

**How it showed.** After snapshots and `vouch`, a restore had the 400 rows that were given up, and lacked the sale that was confirmed afterwards. `archive commits` left that sale out too.

**Cause.** Stanzas were ranked and joined by position, and positions repeat once commits have been given up.

**Fix.** A stanza's newest backup has an annotation with its member's timeline and term. A restore and `archive commits` follow the timeline with the highest term. They refuse if a stanza that they would pass over has a commit that is over a second later, which also covers the stanzas of 0.2.0, [except for a position](restore-to-a-position-takes-an-unnamed-history.md), and an old site that has run on. A target that only an older timeline reaches takes `--stanza`, since it may lie after the histories parted. So do two timelines of which neither has gone on from the other.

**Test.** `operations::archive_ends`: `after_a_vouch_the_abandoned_history_is_not_restored` and `after_a_recovery_an_expelled_members_history_is_not_restored`. `a_restore_does_not_guess_between_two_members_that_were_each_recovered`. The unit tests of `archive/histories.rs`.

**Cost.** A change of timeline restarts a backup that is under way. Each command reads both ends of every stanza. An archiving member whose clock is behind can make a restore without a target ask for `--stanza`.

**An independent attack** broke the first version twice. It fell back to an older timeline for a position before the newest stanza's first backup (`restore-to-a-position-takes-the-abandoned-history.py`). And it took a member that was recovered to save its last commits for newer than the site that had taken over, in half of the runs (`rescue-of-the-old-site-makes-restores-take-its-history.py`).

Such a member [still passed for the newest if it had skipped terms twice](twice-recovered-member-passes-for-the-newest.md).

**Rejected.** A new stanza for each timeline, which leaves a site that has just taken over without an archive until a full backup ends. And comparing the stanzas' commits, which shows nothing if they do not overlap, and cannot tell a heartbeat of another history from a wrong clock.
