# A follower behind a slow link held up the sales of busy rows for up to a minute

**State:** mended

**Scripts:** `one-slow-link-stops-sales-of-a-locked-row.py`. It is what remained of [hung-member-keeps-its-locks](hung-member-keeps-its-locks.md).

**How it showed.** The script mostly passed, and failed in one run of all the scripts. In ten more, on two builds, the healthy members sold at a twentieth of their rate for over 15 s in seven, and for 38 s in one, which failed.

**Cause.** The leader pinged only after a commit, and calls a follower far after four late answers in a row, none older than a second. A far member that holds the locks makes pauses of over a second
between commits, and each pause began the count anew.

**Fix.** The leader also pings for as long as any answer is late (`Reach::has_late_answer`). In eight runs, with 40 to 500 ms added, the full rate was back 2 to 6 s after the fault.

**Test.** `faults::slow_members::a_far_follower_that_holds_a_wanted_row_steps_aside_although_nothing_commits`. Without the fix it gives up waiting.

**Cost.** A leader with a follower that is over 50 ms away pings five times a second, also when idle. Such a follower now steps aside in a quiet group too, if another member wants one of its locks.

**Independent attack.** Variants of the script, one run each unless said, found no regression. In each run with sales, all members ended with as many sales as were acknowledged.

- A follower 250 ms away with advisory locks, and two of five 250 ms away: they stepped aside, and sales were back within 4 s. With 1 s added, sales went on and it stepped aside. With locking off it stayed online, and sales went on.
- With 2.5 s added, sales went on, but the follower called itself online again after 15 s while the delay lasted. It did so without the fix too, and [that is mended](far-member-serves-stale-reads.md).
- A leader 250 ms away, four runs: sales were back after 5 to 6 s. In one, the lead moved twice before it settled. Without the fix they were back after 2 s, after 10 s, and twice not within the 12 s watched.
- All links 100 ms slower for 30 s: nobody stepped aside, and the lead stayed.
- Once the link was mended, those that had stepped aside were online within 4 s (10 s after the delay of 2.5 s).
- An idle group with one slow link, or all: its members used 2 to 3% of a core, as without the fault.

The test had a race. A follower that is silent for 700 ms loses its locks, and then nobody waited for it: with the follower paused for a second, the test gave up in two runs of two.
It now forms the queue again, and waits for the same state. It passed both runs with that pause, and 20 without, four at a time. Without the fix it still gives up waiting.
