# Transactions that wrote two hot rows kept losing on a busy machine

**State:** mended

**Scripts:** none. `transactions_that_want_several_hot_rows_do_not_wait_in_a_circle` failed now and then.

**How it showed.** With fourteen groups on four cores, one of the test's three trains lost one to two sales for each that it made, for minutes.
A single hot row on the same machine kept its order.

**Cause.** Turns are taken one after the other, and the lock manager takes one back after 50 to 100 ms. It counted the time in which the holder
queued for its next turn, which is the length of a whole queue and not of one transaction. So it took a sound member for a slow one, and let all of that member's
waiters go ahead without their turns. We had suspected the gateway's limit of 40 ms, but that begins only with the last turn.

**Fix.** A holder's time begins when it has all its turns. If it queues behind its own member, that member's holder is the one that another is
waiting for, and expires in its place. So a frozen member still keeps nobody waiting for long.

**Test.** `a_holder_keeps_its_turn_while_it_queues_for_its_next` in `crates/locks/src/table.rs`. The test that showed it is unchanged. Under that load
the train lost 1 or 2 for each 60 sales once the rows were hot, where it had lost 32 to 119.

**Cost.** A frozen member holds a queue up for 100 ms for each turn in such a chain, and not just once.

**Independent attack.** By reading only. Every chain ends at a turn that is waited for, so that turn is looked at, and a turn's owner never waits for another kind of lock.
No turn in a circle would expire, so the fix does rely on the gateway asking in the order of keys, as it does.
