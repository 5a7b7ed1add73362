# One insert and one open reader stopped every sale that needed a sequence's lease

**State:** mended

**Scripts:** none. It was found in an attack on [applier-calls-a-users-function](applier-calls-a-users-function.md), whose fix brought it within reach of a single row.

**How it showed.** An index's function failed in the trial of an insert, while a transaction that had read the table stayed open. An insert into another table, with a `serial` column, waited until that reader ended. So did `CREATE TABLE`.

**Cause.** To set an index aside, a backend first took the lock that leases and schema changes wait for, and then the table's. An applier rolls readers back, but a trial waits for them, and then for the vote.

**Fix.** That lock is taken when the transaction commits, as for a schema change (`schema/announcement.rs`).

**Test.** `rights::functions::a_trial_that_waits_to_set_an_index_aside_holds_up_no_sale`.

**Cost.** None. The insert still waits for the reader, as a schema change would, and so does a schema change that its reservation turns away.

**Independent attack.** By reading, the lock is still taken before every commit that sets an index aside. Several such trials at once held up no plain sale, but they [deadlocked with each other](trials-deadlock-over-an-index.md), which is mended.
