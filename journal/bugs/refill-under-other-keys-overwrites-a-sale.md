# A refill under other keys overwrote a sale

**State:** mended

**Found by** an independent test of the fixes.

**How it showed.** A migration copied a table, a sale updated it, and the migration renamed a label of its primary key, emptied it and refilled it from the copy. It committed, and the sale was gone. That came with [`9cd345d5`](changed-type-fails-its-own-migration.md). Earlier builds have it if the migration had only read before the sale.

**Cause.** A refill of a table with a primary key was left to its rows' claims, which meet none under the former keys.

**Fix.** It gets `40001` at its statement, as without a key, if the table was renamed or a type of its key changed.

**Test.** `ddl::dated_claims::a_refill_under_other_keys_overwrites_no_sale`.

**Cost.** It fails whichever row was written.
