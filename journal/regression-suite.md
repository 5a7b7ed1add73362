# What PostgreSQL's regression suite and sqlsmith found

[docs/compatibility.md](../docs/compatibility.md) has the results. Each fix has a test in
`tests/groups/data/compatibility.rs`.

## How to run them so that they can fail

- **The expected files are the wrong yardstick.** They assume `READ COMMITTED`. Each file is compared
  with a plain server's output, made in the same run.
- **sqlsmith rolls everything back**, so by itself it would replicate nothing. Its output goes through
  psql instead, to three members at once. Even then, only about 100 of 2,000 statements were writes that
  ran, so most plain queries are left out.
- **Most files drop what they made**, so members agree after a file almost whatever happened in it.
  The first remedy, checking all the while, failed at once: a schema change ends a check. Now a check
  is spliced into the file before each run of `DROP`s.
- **Members heal themselves**, so the logs are searched too.

## Bugs

**`interlock check` ran a user's code as a superuser.** It failed on the `vacuum` file's tables with
"function do_analyze() does not exist". It had no reason to call any function, which gave it away: to
plan `SELECT ... FROM t`, PostgreSQL inlines and evaluates the expressions of `t`'s indexes, as whoever
asks. An index `WHERE n > trap()`, made by an ordinary role, then reported "ran as interlock_system". The
file drops that table, so checking after each file had passed; the racing run and the checks before drops
both hit it. Rejected on paper: `SET ROLE` to the owner, which the function can undo, and `COPY`, which
refuses materialized views and leaves out generated columns. The extension now scans the table itself, and
locks are taken by parsing a query without planning it. The rule: the member never plans a query on a
user's table.

**A pre-empted `CREATE INDEX CONCURRENTLY` was run again.** It commits its index to the log and then
builds it. The gateway saw a statement that had shown its client nothing, and repeated it. This was
suspected from reading. With the fix taken out, the test's pre-empted statement is run again and succeeds.
Now the backend reports that commit, with cancels held off in between, and the client gets 57014: a 40001
would invite the same mistake from the application.

**A commit was refused for a temporary table that it had only locked.** Creating an SQL function that
inserts into one takes the lock. So does a `DELETE` that finds nothing. The test is now whether a row was
written, by PostgreSQL's own counts.

**Smaller ones.** Updated rows were applied in the order of their old places, so queries without
`ORDER BY` differed for no reason. `COMMIT AND CHAIN` lost `DEFERRABLE`. Where `CONCURRENTLY` is ignored, so
were PostgreSQL's errors for it, and on a partitioned table the statement would have paused all writes. A
first version let PostgreSQL raise those errors by running the statement. Had the name come to mean another
index meanwhile, it would have succeeded on one member; that was caught on rereading.

## A false alarm

sqlsmith's first run crashed a backend within 2,000 statements. It had passed an integer to one of the
suite's C helpers that takes any record, and the same call crashes a plain server. Those helpers are now
dropped first.

## Left as it is

- `DEALLOCATE` of an unknown name succeeded, and still does unless it is a simple query by itself (`review.md`). Only the gateway knows the protocol's names, and it hears of
  the statement after it has run.
- Whether a schema change names a temporary object is judged from its text, so a column `x` clashes with
  a temporary table `x`. Several files meet this. A miss would stop a member, and a false alarm is only a refusal.
