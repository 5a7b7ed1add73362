# A follower behind a slow link held up the sales of busy rows for up to a minute

**State:** mended

**Scripts:** `one-slow-link-stops-sales-of-a-locked-row.py`. It is what remained of [hung-member-keeps-its-locks](hung-member-keeps-its-locks.md).

**How it showed.** The script mostly passed, and failed in one run of all the scripts. In ten more, on two builds, the healthy members sold at a twentieth of their rate for over 15 s in seven, and for 38 s in one, which failed.

**Cause.** The leader pinged only after a commit, and calls a follower far after four late answers in a row, none older than a second. A far member that holds the locks makes pauses of over a second
between commits, and each pause began the count anew.

**Fix.** The leader also pings for as long as any answer is late (`Reach::has_late_answer`). In eight runs, with 40 to 500 ms added, the full rate was back 2 to 6 s after the fault.

**Test.** `faults::slow_members::a_far_follower_that_holds_a_wanted_row_steps_aside_although_nothing_commits`. Without the fix it gives up waiting.

**Cost.** A leader with a follower that is over 50 ms away pings five times a second, also when idle. Such a follower now steps aside in a quiet group too, if another member wants one of its locks.
