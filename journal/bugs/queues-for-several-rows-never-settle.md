# On a busy machine, transactions that wanted several hot rows went on losing

**State:** mended

**Scripts:** none.

**Found by:** the test suite.

**How it showed.** `transactions_that_want_several_hot_rows_do_not_wait_in_a_circle` gave up after two minutes in about three runs of the whole suite in ten, and never alone. No answer was wrong.
[Earlier causes](slow-group-loses-its-queues.md) had been mended. We could repeat it with overloaded cores, and with a disk that stalls for all members at once. None of the code at fault had changed since `a269bf9`.

**Cause.** We traced every piece of advice, loss and expiry. There were four causes, and each made the others worse.

- *Starvation.* One that had its first turn joined the back of the queue for its second, while all who wanted the first waited behind it. So one train got a sixth of the sales, or a tenth, but most of the losses.
- *Stalls.* When a flush took 100 ms, the manager took away a turn whose end was already in the log, and let that member's whole queue go ahead. Those could only lose.
- *A lasting state with a cold row.* A lead that came once in a period was dropped, and a row cooled before a slow queue had taught its lead. Behind a queue, its losses were then too few to heat it again,
  though a third of all transactions lost. If it did become hot, the sightings from before counted against it.
- *A lasting state without turns.* On busy cores a holder took over 40 ms, while verdicts stayed quick. It went on without its turn and held up the next holder at the row, who then ran out of time too.

**Fix.**

- A request keeps the place of its first arrival in the queue for its next turn.
- No turn is late for up to 2 s while the log has entries and commits none. That takes a majority, so one slow member gains nothing by it.
- One loss or wait of a holder heats a row, and it stays hot while holders that had to queue write it. A lead is judged from its first hit, and single ones are dropped only past 1,024 leads. The time to cool grows with the pace.
- A holder has five times what its member's median holder takes to reach its commit, between 40 and 320 ms.

The test is unchanged. It needs a stretch with at most one loss for two sales on every train. Times are until it had one, on a debug build:

| Conditions | Before | After |
|---|---|---|
| Four groups and six busy loops on one core | 3 of 4 gave up, and one took 112 s | 20 to 24 s, with a loss for 5 to 90 sales |
| Four groups and 32 busy loops on two cores | 13 to 30 s | 8 to 12 s |
| Four groups and 12 busy loops on two cores, 10 ms more for each flush, frequent stalls of 60 ms | 21 to 66 s | 16 to 19 s |
| Eight groups, 30 ms more for each flush, stalls of 200 ms for two fifths of the time | 1 of 8 gave up, the others 26 to 66 s | 25 to 28 s |

Eight more runs of the first line took 17 to 23 s, and twelve groups at once on two cores with the last line's disk took 41 to 53 s.

**Test.** In `locks`: `those_who_wait_for_a_first_turn_are_not_starved_at_their_second` and `a_turn_outlasts_a_stall_of_the_log_but_not_for_ever`. In `gateway`:
`a_client_that_seldom_gets_to_run_learns_its_rows_however_slow_verdicts_are`, `a_second_row_is_soon_queued_for_once_a_holder_has_lost_it` and `a_holder_has_longer_where_most_are_slow_though_verdicts_are_quick`.
That the shell feeds these decisions is shown only by the runs above.

**Cost.** Where most holders that reach their commit take over 8 ms, an idle one keeps its turn for up to 320 ms, unless the manager takes it away sooner. A transaction that was wrongly predicted to write a hot row
may wait 2 s for each holder while the log stands still. A merely popular row can stay hot if the holders of another keep writing it.
Four hot rows beside a hundred popular ones sold 260 a second both before and after, on two cores and a busy disk. A release build was not measured.

**What remains.** The test still needs about 250 commits, one after the other, within its two minutes. `each_rider_keeps_its_own_errors_checks_clock_settings_and_sequences` needs about 600,
since its convoys hold three riders at most. With the disk of the last line above it gave up both before and after.

**Independent attack.** Six runs of five members under pauses, kills, cuts and slow disks and links lost nothing, and stalled about as the older build's did. A log that stands still on a majority was not tried.
