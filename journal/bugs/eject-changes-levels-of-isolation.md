# `eject` changed a role's level of isolation

**State:** mended

**Scripts:** `eject-drops-the-members-optimistic-setting-and-loses-a-sale.py` (K294), `eject-lowers-serializable-and-sells-a-seat-twice.py` (K295), `eject-puts-a-locking-role-on-one-snapshot-and-sells-a-seat-twice.py` (K296)

**Found by** an independent test of the operator's tools.

**How it showed.** Programs that were right in the group lost a sale, or sold a seat twice, on the ejected database.

**Cause.** `cluster.sql` gave REPEATABLE READ to each row of `pg_db_role_setting` that was optimistic. It ignored the other rows, `interlock.locking` and the members' own settings.

**Fix.** `levels.sql` works out each role's level from all of those, and names it wherever PostgreSQL would give another. It runs in the transaction that drops the extension, since a second run would no longer find the settings. `eject` prints the levels.

**Test.** `operations::eject_settings` compares what six roles get in the group and afterwards, under seven combinations of settings.

**Cost.** None.
