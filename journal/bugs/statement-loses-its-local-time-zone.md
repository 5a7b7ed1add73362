# A statement that was prepared under `SET LOCAL` gets another client's time zone

**State:** mended

**Found by** an independent test of clients and connectors, as a lead, at `b3742c03`.

**How it showed.** A client prepared a statement under `SET LOCAL TIME ZONE`, and always ran it so. Once another had prepared the same text, its literal was read in the default zone.

**Cause.** The gateway let a slot from before a `SET` stand for any statement, on the grounds that PostgreSQL does not read a prepared one again.

**Fix.** That holds only for a statement that its own client prepared outside such a transaction. Any other is parsed again.

**Test.** `clients::caches::a_statement_that_was_prepared_under_a_local_setting_is_not_anothers`, which failed on `b3742c03`.

**Cost.** One more Parse in each such transaction.
