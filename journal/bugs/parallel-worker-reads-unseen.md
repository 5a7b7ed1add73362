# What a function read in a parallel worker escaped the snapshot's rules

**State:** mended

**Scripts:** none

**Found by** an independent tester of the core.

**How it showed.** With default settings, a `PARALLEL SAFE` function read a table in a large scan. The transaction's snapshot later moved past a change to that table, and an update was lost. After a rewrite
of the table the function found it empty, and a seat was sold twice. It also read stale rows after `LOCK TABLE` and after an advisory lock.

**Cause.** The leader notes and checks each table that the transaction uses. A worker's queries pass none of that.

**Fix.** The leader runs a parallel plan by itself if it calls a function that is not PostgreSQL's own, unless that is immutable and in C (`transaction/workers.rs`). This is decided as the executor starts, by the functions that it readies.
So it covers cached plans, views, policies, operators and aggregates. A function in SQL that was inlined has left its tables in the plan.
A `VALUES` list is readied only as it is read, so a plan with one and with any user's function gets no workers either.

PostgreSQL's own functions can still call a user's in a worker, as `json_to_record` does for a domain's check. If that reads a table it gets `0A000`. Few queries do both.

**Test.** In `transactions::snapshots`, the three with `parallel` in their names. The test of a notification in a worker now reaches the worker through a domain, and also requires that one from the leader is heard.

**Cost.** Such queries use one core. That was not measured.

**Independent attack.** The fix held for twelve forms of query, among them set-returning functions, window aggregates, operators, views and dynamic SQL. It missed functions that the executor does not ready at its start: in a `VALUES` list, with default settings, 5 of 7 updates were lost and a seat was sold twice in 4 of 7; under `force_parallel_mode` a cast to json and a domain's check in `json_to_record` escaped too. The new test of a notification is right, but not as strict as the old one: it never reaches a worker, so the refusal in `session/notify.rs`, which such a `VALUES` list still reaches, is no longer tested by it.
All of that is mended since. The refusal then struck PostGIS, whose immutable functions read `spatial_ref_sys`, as a third tester found. So it spares the tables of extensions.

**Independent attack.** In 25 forms of query, 21 of them with a parallel plan (`VALUES` lists with operators, subqueries and views, aggregates, `XMLTABLE`, domains, contrib's types), no read of a table escaped; three that reach a domain's table-reading check through an array's or a record's input got the documented `0A000`. The refusal also struck PostGIS's `ST_Transform`, `ST_DWithin` and `ST_Distance` on 160,000 points with default settings, which had worked before; on b4 they work again.

**Independent attack.** The scripts for PostGIS and for the `VALUES` list pass. By reading, a changing table that belongs to an extension is now unguarded where PostgreSQL itself calls a function in a worker; that was not tried.
