# Open bugs without a test

Independent tests of 0.2.0 found these, each with a script on real processes. Some came from tests of the fixes that followed, or are what a fix has left.
They need load, a race, another version or a tool that the tests lack, or there was no time to force their order. **No fix has been tried,** unless an entry says so,
and the fixes named here come of reading. The README's [known issues](../README.md#known-issues) say what a user can do.

## Doubled or lost

- **A restore to a position can take a history that 0.2.0 gave up,** if no stanza is annotated, and the survivor's begins after the target and has passed the other's end. Nothing then shows that they part.
- **A replica that first meets voters that went back after their log was trimmed still copies their data.** It has nothing left to compare.
- **A function can write to a catalog within a schema change, and the write is confirmed and lost,** if it is in C, or its expression was started before (`open-cursor-hides-a-catalog-write-in-ddl`). The refusal goes by name, as an expression starts. Wrap those functions instead.
- **A load into a partition misses its subscriber, if its root is renamed just as it commits and then moved into a published schema** (`rename-at-the-seal-hides-a-load-from-the-feed`). It is what [that fix](bugs/feed-describes-a-commit-as-of-another-moment.md) has left.
  The job reserves the root's former name. Key the claim by the partitions instead.
- **An old member that is rescued without all its voters is never expelled again** (`rescued-member-sells-beside-the-new-site`). Its forced recovery gives it as many as the new site has, so both sell once they meet.

## Wrong answers

- **`recover` among members of 0.2.0 and later ones can skip no values of sequences,** if its order is given only on one of 0.2.0, or a connection breaks between the order and the vote.
- **From 17 on, `inactive_since` and the other new columns of `pg_replication_slots` are null** (K320, `alert-on-inactive-slots-never-fires-on-17`). `list_slots` fills only those of 15.

## Outages

- **A replica that gets a minor update before the voters copies the database after each schema change** (`updated-replica-stops-schema-changes-and-copies-for-ever`), until they are updated.
- **A read error of over ten seconds in PostgreSQL's files, on all members at their start, passes for a bad block,** and one must be restarted. A member that finds no donor should look again.
- **A migration beside `REINDEX CONCURRENTLY` can stall sales for 10 s** (`migration-beside-a-reindex-stalls-sales-one-victim-at-a-time`, with 80 buyers). The rebuild waits for the buyers in turn, so a search for deadlocks ends only one's wait.
  It needs an edge to each. And by reading, the lock's tries can close the table for as long as one index's rebuild takes. [A longer survey](bugs/migration-beside-a-reindex-stops-sales.md) made the first worse.
- **With any slot, 25 small rows of an unpublished table stop all sales for 15 s** (`feed-prints-unpublished-rows-and-stops-all-sales`). Their JSON has numbers like `1e131000`, and every applier prints them as 3 GB of text
  (`RowRecorder::record`). Record the stored bytes, and let the reader print them.

## Needless errors

- **`move-in` from another group gets `40001` if a table is truncated during the copy** (`move-from-a-group-stops-at-a-truncation`). A group shows no truncated table to an older snapshot. Lock all tables as the snapshot is taken.
- **A renewal cannot drop the last alias** (`last-alias-cannot-be-dropped`), since `certificate issue` without `--alias` inherits them all.
- **On 18, a rival fails a `COMMIT` under a key `WITHOUT OVERLAPS`** (K339, `temporal-key-fails-a-commit`). An optimistic delete claims no old value of such a key, and so passes the buyer's lock.
- **A row's holder that needs a backend gets `40001` after 6 s, if its own waiters fill the pool** (K270). [That deadline](bugs/holder-queues-behind-its-waiters.md) mended a hang. An edge for the pool in the search for deadlocks is left to try.
- **Whole rows that outlast the commit of their transaction's `ADD COLUMN` get `22P07`,** as in a temporary table or a held cursor (K340, `rows-that-outlast-a-new-column-cannot-be-read`).
  From PostgreSQL 15.20 on a value bears its type's version, and the replay of the change gives the type another. Refuse such a transaction.
- **`move-in` refuses certificates that libpq accepts** (K313, `move-in-refuses-certificates-that-libpq-accepts`): those of version 1, a root as the server's own, or a host only in the common name. webpki takes none of them.
