# A hot train under a surge falls out of its turns

**State:** mended

**Scripts:** `interlock bench surge`

**Found by:** a trace of that benchmark's turns, places and backends, at `f4f4dea6`.

**How it showed.** The hot train sold 1 to 20 seats a second, with 4 to 35 losses for each. Its buyers kept most of the backends, and waited up to 16 s for a turn.

**Cause.** Whoever comes to the row without a turn makes the holders late, and a late holder sends more without one. They came in four ways:

- Only commits taught which sales want the row, and at full size a member had hardly any.
- After each of the train's sales, its shape had a fresh record with no required value. That made it a guess, although the train's number predicted the row, so the next buyers skipped the queue.
- The manager sends all of a member's waiters away when its holder is late, and they all went ahead.
- A row could cool while its buyers were being refused.

And with under 512 of them on a member, none was refused.

**Fix.** Losers teach too. Only a shape that predicts the row can be a guess. Those who are sent away queue again. A refusal keeps the row hot. While a role has a crowd, all its queues for rows are bounded. [The surge](../surge.md#the-scenario) has the figures.

**Test.** `hot::heat::tests::a_train_that_few_buyers_get_through_to_is_no_guess_after_each_of_its_sales`, `losers_show_which_sales_want_a_row_although_none_commits` and `a_row_stays_hot_while_its_buyers_are_refused`. Queueing again and the bound have none.

**Cost.** A slow member's waiters lose their places up to three times before they go on without a turn.
