# A holder lost its commit to a load that reserved its whole table

**State:** mended

**Scripts:** none. We found it by reading.

**How it showed.** A transaction had a table open before a load of over 4 million claims closed it, and wrote a row that the load had written too. The load committed, and the other got `40001` at its `COMMIT`.

**Cause.** Such a load only lists its claims. The screen looked at the list only if the load had read tables, and no later grant waited for it, since a lock's key does not show its table.

**Fix.** Every list is screened, so the load yields to an earlier holder. A request names its tables, and is granted only once no job reserves one as a whole.
A grant that follows a list waits for that entry anyway, so the manager knows of the job by then. Three guards went: two second runs of a whole transaction, and the wait of 5 s for a vacant table.

| Other option | Why not |
|---|---|
| The load waits until its table has no other writer | One idle transaction fails it, and two loads fail each other. |
| A Bloom filter of the listed claims | Its false matches would stop sales of other tables for 12 to 25 s. |

**Test.** `ddl::bystanders::a_load_that_reserves_its_whole_table_fails_no_commit_over_one_of_its_own_rows`.

**Cost.** Nine bytes for each request. The load itself still fails at its `COMMIT`, as any transaction past 131,072 locks can. On PostgreSQL one of its statements would.
