# In a slow group, clients of a hot row went on losing, and convoys never ran

**State:** mended

**Scripts:** none.

**How it showed.** With 25 ms added to each flush, or on overloaded cores, two tests of `hot_rows` could give up after two minutes: `transactions_that_want_several_hot_rows_do_not_wait_in_a_circle`
and `with_locking_convoys_run_beside_interactive_clients_and_nobody_fails`. No answer was wrong.

**Cause.** Four times were fixed, and suited only verdicts of a few milliseconds. We counted how often each ran out, and lengthened them singly and together.

- The manager took away about one turn in ten, and each time let that member's whole queue go ahead without one. Holders gave up nearly as many after 40 ms.
- Four losses seldom fell within 250 ms, so more than half of the transactions queued for only one of their two rows.
- A convoy was cut off after 250 ms in the queue for a row's lock. Its riders then joined that queue one by one, and kept it too long for the next convoy.

**Fix.** The gateway's three times grow with its median verdict. The manager judges a turn by the quickest other member's, so one slow member among quick ones is mostly passed over as soon as before.
Both tests are unchanged. With those 25 ms each passed three runs of three, all at once on four cores, within 30 s.
We could not make the first fail again by overloading cores alone. Beside 24 busy loops it took 50 to 75 s both before and after, so for that case the fix is not shown to help. [Later causes](queues-for-several-rows-never-settle.md) explain it.

**Test.** `a_turn_is_late_by_the_measure_of_the_quickest_other_member` in `locks`, and `a_loss_with_every_other_verdict_heats_a_row_however_slow_they_are` and that of `pace.rs` in `gateway`.
The convoy's limit has no test of its own, other than the second above on a slow disk.

**Cost.** None while all members' turns are quick, but one slow member now costs the others more, as measured below. In a slower group a dead holder keeps its turn for up to 400 ms and an idle one for up to 128 ms, a rider may wait up to 2 s for its convoy to be cut off,
and a row becomes hot at fewer losses in a second. The effect on throughput in such a group was not measured.

**Independent attack.** One slow member does make the others wait longer than before. Three clients on each of three members updated one row with locking off, on busy cores, while a follower's link had 60 ms added.
The table is for the healthy members, with one run of 10 s without this fix and three with it. Runs of an older build agree with the first column.

| transaction | without the fix | with it |
|---|---|---|
| `BEGIN`, `UPDATE`, `COMMIT` | 82 a second, longest pause 0.13 s | 61 to 72, 0.4 s |
| the same, with 30 ms of thought | 20 a second, 0.16 s | 12 to 14, 0.55 s |

With 30 ms added only the second lost as much, and with 120 ms neither did. Single statements, compared with the older build, lost nothing. By reading, a quick turn that a look happens to fall into counts as one look long, which doubles the next
holder's time, and a slow member's clients then take their turns in a row. Sales never stopped, so the fix stays. Not counting that first look was not tried: it may bring back the failures above.
All 19 scripts on lock holders and slow members still pass.
