# `move-in` guessed its SQL, and deleted all rows that shared part of a key

**State:** mended

**Scripts:** `move-in-deletes-all-rows-that-share-part-of-a-key.py` (K302), `move-in-cannot-resume-with-a-partitioned-foreign-key.py` (K306), `move-from-a-group-stops-at-a-time-without-a-key.py` (K308), `move-in-stops-at-a-childs-own-unvalidated-check.py` (K310), `move-to-17-stops-at-a-partitioned-identity.py` (K311)

**Found by** independent tests of the connectors, of public bug reports and of PostgreSQL's versions.

**How it showed.** With a generated column in the primary key, one `DELETE` removed 100 rows. The other cases stopped a move for good.

**Cause.** The columns that were sent passed for the whole key, and only a count of zero was an error. Literals had no types. A `TRUNCATE` named partitions without their parent.

**Fix.** Each update and delete must hit exactly one row, or its step is rolled back. With `REPLICA IDENTITY FULL`, a key that is not wholly sent gives way to the whole old row. Literals are cast to their columns' base types. A `TRUNCATE` names each parent that has no other rows. A child's own check is set aside too, and a partition's identity is not compared.

**Test.** `feed::finishing`, and `versions::major_upgrade` for the identity.

**Cost.** Before version 18, a table with such a key needs `REPLICA IDENTITY FULL` as soon as the rest of the key fits two rows. The error says so.
