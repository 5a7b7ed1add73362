# A restore to a position took a history that was given up under 0.2.0

**State:** mended

**Scripts:** `restore-to-a-position-takes-a-history-that-0.2.0-gave-up.py`. It is what was left of [K290](restore-takes-an-abandoned-history.md).

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` under 0.2.0 gave up commits that another member had archived. After the upgrade, `--before-position` succeeded with none of 50 later bookings, and 63 of the abandoned ones.

**Cause.** A stanza of 0.2.0 names no timeline, and was sorted with the survivor's. Within one history nothing compared the stanzas that reach a position, and the newer backup won.

**Fix.** Those stanzas must agree on the last commit before the target, or on the first after it, by position, member and time. Two of one timeline may instead agree on the contents of both, so that a wrong clock does no harm. If a stanza does not reach the position, no stanza may have gone on after the furthest one's end. And a stanza without a timeline must be named if it alone reaches a target, and another is past a gap in the terms. Each refusal asks for `--stanza`.

**Test.** `operations::archive_ends::a_restore_to_a_position_takes_no_history_that_format_10_has_given_up`, which removes the annotations, and a unit test in `archive/histories.rs`. No test has two stanzas of one timeline that have parted on a real group.

**Cost.** Such a restore takes `--stanza`. So does one to a position if a stanza of 0.2.0 was written with a wrong clock.

**Limit.** If no stanza names a timeline, and the survivor's both begins after the target and has gone further than the abandoned one, nothing shows that they have parted.

**Rejected.** To compare the ends for every position, and nothing else. That passes as soon as the survivor has gone further.
