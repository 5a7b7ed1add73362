# The feed described a commit as of another moment than its position

**State:** mended

**Scripts:** `renamed-publication-loses-commits-for-a-subscriber.py` (K314), `subscriber-loses-a-large-commit-when-its-table-is-added.py` (K315), `feed-makes-a-fare-a-hundred-times-larger.py` (K319), `subscriber-keeps-rows-that-an-open-transaction-deleted.py`

**Found by** two independent tests of the connectors.

**How it showed.**

1. After a publication was renamed, a subscriber lacked the commits that it had not been sent.
2. A load that committed beside `ADD TABLE` was in neither the copy nor the stream, and members disagreed on whether it was published.
3. With `lc_monetary = fr_CA`, a fare of 12.34 arrived as 1234.00.
4. A `DELETE` on a table without a key was open while a publication was made. The subscriber kept those rows.

**Cause.** Each part of a description came from some other moment or session: the names from the catalog of today, a job's publications from its trial, amounts from the applier's locale, and the need for an old row from the statement's start.

**Fix.**

1. A description lists every publication that there was, with its OID. The reader checks the consumer's names against that, follows a rename by the OID, and sends all commits before a failure.
2. A recorded job and a change to a publication reserve the key `PUBLICATIONS`, and so take turns.
3. Amounts are recorded in the C locale, with the shape of the array, row or range that holds them. The reader writes them in the consumer's locale.
4. A commit checks the replica identity again if the schema has changed, and a write without one shares a key of its table, which publishing that table claims.

**Test.** `feed::publications`, `feed::money`, and the unit tests of `money.rs`.

**Cost.** Format 11: parts 1 and 3 hold for what is recorded after the upgrade is finalized. `ALTER PUBLICATION` waits for open large commits. An applier changes a setting for each row of a table with `money`, unmeasured. In case 4 the `COMMIT` fails with `55000`, where PostgreSQL's new slot would wait for it.

**Options that lost.**

- Refusing the rename, or a consumer in another locale. Both work on PostgreSQL.
- Failing at any name that did not exist yet, as PostgreSQL 15 does. `CREATE PUBLICATION` and `ADD PUBLICATION` in one script would then stop a busy subscriber for good. So it fails only if none of the consumer's publications existed.
- Hiding the list of names among the table's publications, which needs no format. It would have been a trick that every later reader must know.
- Describing a job's tables again at its commit. The job may have renamed or dropped them by then.

**An independent attack** found that the first form of 4, which used one key for all tables, failed `COMMIT`s on tables that nobody published. It also took a row that moved between partitions for a delete. And a publication that was made again stopped its consumer at a change to any table; now only one of its own tables does. All three are mended.

**A second attack** moved a partitioned table into a published schema beside a load into its partition, which then reached neither the copy nor the stream (`load-into-a-partition-misses-its-subscriber.py`). 0.2.0 had passed, since a new slot waited for every job.
Such a statement locks no partition. While there is a slot, it now takes turns with the large commits that write its partitions, as does a new name of the table or of its schema.
The first form claimed `PUBLICATIONS`, and so waited for any large commit, with its other tables locked (`rename-waits-for-an-unrelated-load.py`). The test is `a_job_in_a_partition_takes_turns_with_a_new_name_of_its_root`.
