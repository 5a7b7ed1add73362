# Inserts of different rows got `40P01` under an index whose function fails when it is called again

**State:** mended

**Scripts:** none. It was found in an attack on [trial-keeps-leases-waiting](trial-keeps-leases-waiting.md).

**How it shows.** A table has an index on a user's function of a `reg*` value, so its inserts are jobs. The function works for the client, and takes over 5 s in the trial. Of two such inserts at once, one gets `40P01`.
With six writers on three members, one of them frozen part of the way through, 10 of 19 inserts failed, and a schema change on another table took 39 s. Sales on other tables went on.

**Cause.** Each trial holds the table as a writer, and then needs it alone to set the index aside (`set_aside` in `schema/index.rs`). The logs showed it being set aside again and again, probably because members chose different victims, so that neither job committed.

**Fix.** A job for whose rows every member must call an index's function reserves one more key of that table, and loses to nobody on it (`rows/encode.rs`). So such jobs take turns, in the log's order.

**Test.** `rights::functions::inserts_that_set_one_index_aside_do_not_deadlock`. It has three writers, and allows no error. The open test had two, and looked for `40P01`.
With six writers on three members and a function that fails in each trial, 9 of 31 inserts failed before, and none of 29 after.

**Cost.** Those who wait for a turn are not served in order, and each is logged again whenever one ends. With 18 writers of such a table on a busy machine, as many inserts committed as before,
but the slowest took 2 s and not 0.2 s, and the runs logged three times as many positions.

**Considered, and not tried.** To repeat the victim's trial would end the error, but each earlier job could make a later one start again.

**Independent attack.** By reading only, and repeated runs of the test. Nothing found. The new test is stricter than the open one in what it demands. It has one round and not eight, so it is less sure to meet the race if the fix is lost.
