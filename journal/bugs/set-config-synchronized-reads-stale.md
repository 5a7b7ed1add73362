# Reads that `set_config` had made synchronized were stale

**State:** mended

**Scripts:** `set-config-synchronized-reads-stale.py`

**Found by** an independent test of clients.

**How it showed.** A block of an `auto` session asked so, and read a table in the same request. Of its later reads, 69 of 300 missed the sale before them (B8). `b3742c03` gave `25001`.

**Cause.** Only `SET` told the gateway. [A later statement's own barrier](later-statement-shares-a-barrier.md) lifted the refusal that had stood in for that.

**Fix.** Whichever barrier lifts it tells the gateway.

**Test.** `clients::losers::a_block_that_set_config_has_synchronized_stays_so`.

**Cost.** None.

**Independent attack.** A function's own `SET` clause was reported too, and its `local` block then needed the group (`synchronized-function-ends-local-reads.py`). It no longer is. The test is `transactions::reads::a_local_block_reads_without_the_group_after_a_synchronized_function`.
