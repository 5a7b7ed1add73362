# A locked row whose key is of a `reg*` type gets a second holder when that object is renamed

**State:** mended

**Scripts:** `rl-reg-key-gets-two-holders.py`

**Found by** an independent tester of the fix of [row-lock-gets-another-key](row-lock-gets-another-key.md).

**How it shows.** Ann holds a row whose primary key is a `regclass`, a `regrole` or a `regnamespace`. That table, role or schema is renamed, or the table is dropped. Bob then gets the row on another member, and Ann's statements still succeed.
Only one of them commits, but a number was sold twice through second connections.

**Cause.** The lock's key hashes the object's name, since OIDs differ between members. No dependency leads from an object to the rows that name it, so the change does not know whom to wait for.

**Tried, and not kept.** Every rename, move and drop took the tables that have a `regclass`, `regrole` or `regnamespace` in a unique index, as the rename of an enum's label does. The rename then waited for Ann.
But so did the drop of an unrelated table, and while that drop's transaction was open, nobody could lock a row of such a table. So any migration would stop the sales that number themselves there, which is far more likely than the bug.
It also left out tables without a key, and domains, arrays and composites of those types.

**Not tried.** Having each locker share a lock on the names that its key holds, which a rename or a drop would then take.

**Fix.** [No key depends on a name](../keys-and-names.md). Such types are refused in unique keys, and the key of a row in a table without one leaves those columns out.

**Test.** In `rights::key_names`: `a_row_that_names_a_renamed_table_gets_no_second_holder` and `a_unique_key_holds_no_name_of_an_object`.
