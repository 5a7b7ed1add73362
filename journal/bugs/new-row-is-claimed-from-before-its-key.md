# A new row that is then given its key is claimed from before that key's lock

**State:** mended

**Found by** `ddl::schema_fuzz`, in 1 of 200 runs, and in 1 of about 170 shorter ones.

**How it showed.** In a debug build the `COMMIT` got `XX000`, "Shared(...) in "t4" has no lock". It needs no second client and no schema change:

    CREATE TABLE token (n int, code int UNIQUE);
    BEGIN; INSERT INTO token VALUES (1, NULL); UPDATE token SET code = 7; COMMIT;

**Cause.** No lock was missing, since the update locks the new value. A claim's position was wrong. A row whose unique columns have a null may have equals, so its update left the claim on the new version to the cut, which locks
the set. But the cut merges the two writes into the insert of a row that has a key. It locks no set for that, and made the claim from the transaction's first use of the table. So the `COMMIT` could lose to one that had removed an equal row before the update.
That is a needless `40001`, and never a wrong commit. By reading, `a630f14d` has the same code.

**Fix.** The update of a transaction's own row makes that claim itself, if the new version can have no equals.

**Test.** `transactions::twins::a_new_row_that_is_given_its_key_claims_it_from_its_lock`.

**Cost.** None.

**Tried and failed.** By reading, a concurrent rename of an enum's value was suspected. One client that changed the schema, and five that sent only blocks of writes, showed the fault four times in half a minute, and each block had such a pair.
