# A function with its own `interlock.consistency` failed the next query

**State:** mended

**Scripts:** `function-with-own-consistency-fails-the-next-query.py`

**Found by** an independent test of clients.

**How it showed.** After a call of one with `SET interlock.consistency = auto`, a block got `25001`. So did its `CREATE FUNCTION`.

**Cause.** The return to `synchronized` at the end of the call passed for a new request, which came too late.

**Fix.** It is none if the gateway already passes barriers for that session or transaction.

**Test.** `clients::sessions::a_function_with_its_own_consistency_fails_no_later_query`.

**Cost.** None.
