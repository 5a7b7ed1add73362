# `interlock.locks` gave away values of a forbidden table

**State:** mended

**Scripts:** `lock-view-gives-away-values-of-a-forbidden-table.py`, `lock-view-reveals-keys-of-forbidden-rows.py`

**How it showed.** A role without rights found a voucher's code by trying which value gives a listed key.

**Cause.** A key is a hash of the table's name and the value, with no secret in it.

**Fix.** `key` is null for all but superusers. A deadlock's detail names none.

**Test.** `rights::secrets::only_a_superuser_sees_the_keys_of_locks`.

**Cost.** None.

**Independent attack.** The scripts pass. Neither `interlock.list_locks()` nor `interlock.status()` showed another role's key.
