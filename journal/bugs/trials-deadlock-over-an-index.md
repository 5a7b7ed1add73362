# Inserts of different rows got `40P01` under an index whose function fails when it is called again

**State:** open

**Scripts:** none. It was found in an attack on [trial-keeps-leases-waiting](trial-keeps-leases-waiting.md).

**How it shows.** A table has an index on a user's function of a `reg*` value, so its inserts are jobs. The function works for the client, and takes over 5 s in the trial. Of two such inserts at once, one gets `40P01`.
With six writers on three members, one of them frozen part of the way through, 10 of 19 inserts failed, and a schema change on another table took 39 s. Sales on other tables went on.

**Cause.** Each trial holds the table as a writer, and then needs it alone to set the index aside (`set_aside` in `schema/index.rs`). The logs showed it being set aside again and again, probably because members chose different victims, so that neither job committed.

**Test.** `open::trials::two_inserts_that_set_one_index_aside_do_not_deadlock`.

**Considered, and not tried.** To repeat the victim's trial would do on one member. But where members choose differently, each job would wait for the other's vote. The group would have to put such jobs in one order.

## What to avoid

Keep the functions of indexes quick, and independent of who calls them. Retry after `40P01`.
