# A hot row is sold to buyers who have left

**State:** mended

**Scripts:** `under-load/hot-row-is-sold-to-buyers-who-have-left.py`

**Found by:** an independent test of the default mode under load, at `a630f14d`.

**How it showed.** 7,000 clients with a timeout of 5 s offered five times what a row could take, for 10 s. Recovery took 30 s, over 20,000 outcomes were unknown, and nobody got `53000`.

**Cause.** The queue for turns shed only after 30 s, and kept the statements of clients that had said goodbye.

**Fix.** The queue is bounded by its expected wait once it is a crowd, or its clients keep leaving. The transaction of one that gives up is dropped, there and in the pool's queue. [The surge](../surge.md) has the options and the figures.

**Test.** `hot::row_queue::tests`, and `clients::pools::a_queued_transaction_is_dropped_if_its_client_gives_up`.

**Cost.** A client that sends a statement, waits half a second in a queue and hangs up no longer has it run. PostgreSQL would run it. No format or protocol changes.
