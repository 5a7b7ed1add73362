# A read stalled others for a batch that was given up, and convoys used up a sequence

**State:** mended

**Found by:** an independent test of sales that arrive whole, which saw each once and left no script.

**How it showed.** After a batch had lost twice, its connection's unrelated read kept an insert waiting for 2 s. Sales of a hot row exhausted a sequence of 1,000 after 718 tickets.

**Cause.** The batch's tables were closed for the connection's next transaction, whatever that was. A convoy drew its numbers in batches, and did not give back what was left.

**Fix.** Tables are closed only for a transaction that begins like the last try. A convoy gives its numbers back at its commit.

**Test.** `transactions::hot_rows::a_connection_that_has_given_its_batch_up_keeps_nobody_from_the_table` and `a_convoy_gives_back_the_numbers_that_its_riders_have_not_drawn`.

**Cost.** A round trip to the leader in the turn of a convoy that has numbers left. A sale that loses and is run again still skips its numbers, as any rollback does.
