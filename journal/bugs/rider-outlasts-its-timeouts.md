# A rider outlasted its timeouts

**State:** mended

**Found by** an independent test of convoys.

**How it showed.** With `interlock.locking` on, whole sales behind an idle holder got their `statement_timeout` or `lock_timeout` of 1 s after up to 3.4 s. With 90 clients we saw 7.9 s, and 14 s in the default mode.

**Cause.** Neither counted in line. Each convoy takes only a part of its line and stalls for 250 ms, and a rider that then ran alone began both timers anew.

**Fix.** A rider leaves its line when either is up. For `statement_timeout`, its run alone counts as a rerun from when it got in line. For `lock_timeout`, its backend is told the time, and takes that off its first wait at the convoy's rows.

**Options.** The gateway could give `55P03` itself, but a function could not catch that, and the row may be free. To keep sessions with a `lock_timeout` out of convoys would slow most careful programs.

**Afterwards,** on a busy machine, 48 clients got those errors after 1.5 and 1.1 s at most, and 90 clients after 1.5 and 2.3 s.

**What remains.** A rider whose convoy has left waits for it, up to three runs of 250 ms. The wait for a backend comes on top, as for any transaction.

**Test.** `conversation::tests::a_rider_leaves_its_line_at_the_earlier_of_its_timeouts` and `the_time_in_line_counts_against_the_timeouts_of_a_run_alone`. No test of a group asserts a time.
