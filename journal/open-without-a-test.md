# Open bugs without a test

Independent tests of 0.2.0 found these, each with a script on real processes. Some came from tests of the fixes that followed, or are what a fix has left.
They need load, a race, another version or a tool that the tests lack, or there was no time to force their order. **No fix has been tried,** unless an entry says so,
and the fixes named here come of reading. The README's [known issues](../README.md#known-issues) say what a user can do.

## Doubled or lost

- **An old member that is rescued without all its voters is never expelled again** (`rescued-member-sells-beside-the-new-site`). Its forced recovery gives it as many as the new site has, so both sell once they meet.

## Wrong answers

- **From 17 on, `inactive_since` and the other new columns of `pg_replication_slots` are null** (K320, `alert-on-inactive-slots-never-fires-on-17`). `list_slots` fills only those of 15.

## Outages

- **With any slot, 25 small rows of an unpublished table stop all sales for 15 s** (`feed-prints-unpublished-rows-and-stops-all-sales`). Their JSON has numbers like `1e131000`, and every applier prints them as 3 GB of text
  (`RowRecorder::record`). Record the stored bytes, and let the reader print them.

## Needless errors

- **On 18, a rival fails a `COMMIT` under a key `WITHOUT OVERLAPS`** (K339, `temporal-key-fails-a-commit`). An optimistic delete claims no old value of such a key, and so passes the buyer's lock.
- **A row's holder that needs a backend gets `40001` after 6 s, if its own waiters fill the pool** (K270). [That deadline](bugs/holder-queues-behind-its-waiters.md) mended a hang. An edge for the pool in the search for deadlocks is left to try.
- **Whole rows that outlast the commit of their transaction's `ADD COLUMN` get `22P07`,** as in a temporary table or a held cursor (K340, `rows-that-outlast-a-new-column-cannot-be-read`).
  From PostgreSQL 15.20 on a value bears its type's version, and the replay of the change gives the type another. Refuse such a transaction.
- **`move-in` refuses certificates that libpq accepts** (K313, `move-in-refuses-certificates-that-libpq-accepts`): those of version 1, a root as the server's own, or a host only in the common name. webpki takes none of them.
