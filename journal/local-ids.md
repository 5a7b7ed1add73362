# Numbers that belong to one member

## The problem

A team that tried a group with ordinary patterns got wrong answers and no error:

| Pattern | What happened |
|---|---|
| `pg_cancel_backend` of the login's pid, as knex sends at a timeout | Nothing was canceled, and the abandoned write committed. |
| The same with `pg_backend_pid()` | Another client's statement was canceled. |
| A driver's cancel behind the HAProxy example | It reached another member, which dropped it. |
| `xmin` as a row's version | The first save after an insert found no row. In a new group 3 of 300 stale saves overwrote a committed change. |
| An outbox ordered by `pg_current_xact_id()` | 799 of 1,201 events were skipped for good, and 32 with all clients on one member. |
| A `ctid` read through one member | Deleted another row through the next. |

differences.md admitted most of it. A note is no fix, so each number is now either made group-wide or refused.

## Process ids

**Which number.** 31 bits must do, and a member that is cut off must still take logins for local reads.

| Option | Verdict |
|---|---|
| Blocks of pids leased through the log | Unique for certain, but a login would need a majority, and a cancel a table to find its member. |
| **7 bits for the member, 24 for a count of logins** | Chosen. It needs no other member, routes itself, and lies above Linux's 22 bits, so a real pid is never taken for a client's. |
| The old cancel key: event loop and slot | A slot is reused by the very next login. |

Members whose ids are 127 apart share a prefix. Both are asked, a cancel request is told apart by its secret, and SQL refuses if both have the pid.
The count starts from the clock, at 100 a second. A random start would repeat a live pid after a restart with odds of clients in 16 million. A file would come back old with an old disk.

**How a backend learns it.** Sending the pid with each lease would add a message to every sale, since clients with equal settings skip the adoption today. A table in memory that
the member and PostgreSQL share would be a sixth channel between them. Instead the backend asks on its socket when a statement wants the pid. A sale pays two uncontended locks for the tenancy and
two for its state.

**Where it is put in.** Replacing `pg_backend_pid` and the views in the catalogs would need a migration, and a repair of every stored reference. Wrapping the entries in PostgreSQL's table of
built-in functions needs neither, and also covers users' views on `pg_stat_get_activity`.

**What `pg_stat_activity` lists.** The first plan only translated the pids of this member's backends. That would have misled in a new way: queues such as queue_classic free the jobs of every
pid that is not in the view, and most clients hold no backend. So it lists all the group's clients. Another member's show no query, since that would take a query on each member's PostgreSQL for each look.
Gateways already exchanged notes to count a role's clients, so that became the one mechanism for questions. An earlier design, set aside, opened a stream for each request. That is too much for a cancel request, which anybody can send.

**The race.** A backend changes hands in under a millisecond, so a map from backends to clients is out of date before it is used, and a sweep would end the wrong client. The gateway therefore says *since when* each client has held its backend, and
is asked after PostgreSQL was read. Two further cases came up only on reading the code: a backend shows its last client's query until the next one's first message, and a commit's locks in the group stay in the backend's name after the lease.
[The README](../crates/extension/src/session/local_ids/README.md) has the rules. A lock that fails them has pid 0. It had null at first, which makes `pid NOT IN (SELECT pid FROM pg_locks)` empty.

**Notifications.** PostgreSQL stamps each with `MyProcPid` as it commits, and offers no hook.

| Option | Verdict |
|---|---|
| The pid in the payload, stripped by the gateway | A payload may use all 7,999 bytes. |
| A marker notification before each | A client could forge one, and PostgreSQL merges equal ones. |
| `MyProcPid` changed for the whole commit | Latches compare it with their owner. |
| **Changed only around an early call of `PreCommit_Notify`,** with its lock taken beforehand | Chosen. |

**What went.** The rule that terminating an idle backend ends "the session that used it last", with its count of leases. The row with a negative pid stays, since it goes through the log and so reaches a member that is away.

## `xmin`, `ctid` and transaction ids

**Could they be group-wide?** A version that means the same everywhere would have to be stored in each row, since appliers put many commits into one transaction. A transaction id with the member in its
upper bits looked cheap, and would have served audit trails. But a rolled-back id need not reach the WAL, and a member that fetches the database takes its donor's counter, so it would repeat. Nor would it order an outbox. So they are refused.

**Where to judge.** Not at parse analysis, which sees neither views nor rules. The planner's input has both. Clients share plans and the verdict depends on the transaction, so the findings ride in the plan's list of
dependencies, and are judged at each start. A function that the planner inlines is seen only in the finished plan, by the columns that it selects. So there even `age(xmin)` is refused, and a `ctid` parameter is not.

**`ctid`.** Refusing to return it would break the right use, within one transaction. Following each comparison back to its source would refuse whatever shape we had not thought of. Instead a statement that has a `ctid` and any address from
outside needs an earlier read of that table's addresses in its transaction. Recording the very addresses that were returned would close the last hole, at a cost for each row.

**Transaction ids.** Refusing the functions outright would break monitoring, which reads `pg_snapshot_xmin` and WAL positions. Refusing them in statements that write would miss an audit trigger, which goes through a variable.
So a transaction may read one or write. The price is that a harmless `SELECT txid_current()` in a transaction that writes is refused too.

**Exported snapshots** are named by a backend's number and two counters, which another member can match. The name now ends in a random number of that server's.

## Which addresses a transaction was given

The rule above for `ctid` [left a wrong answer](bugs/local-ids-get-past-their-refusal.md), so we built what it had set aside.

**Where to record.**

| Option | Verdict |
|---|---|
| At the scan | `SELECT max(ctid)` would give every address of the table. |
| A call around each `ctid` in the select list | It runs below a sort and an `OFFSET`, so likewise. |
| **Between the executor and its destination** | Chosen. It sees just what leaves, to a client, a cursor or PL/pgSQL. Columns that are made from a `ctid` but have another type are searched as text. |

Addresses also leave as a function's argument and in written rows, and those do get a call. With that alone, `WHERE is_at(ctid, '(0,1)')` would vouch for its own constant at the first row.
So what a statement passes to a function does not count for that statement.

**Where to check.** A list of sources had already missed functions and temporary tables. A list of comparisons would miss `UNION` and `coalesce`. The rule is now the complement: any value of type `tid` that is
not made from a `ctid` of this statement is checked as it is computed. A shape that we did not think of is thus checked, and passes if its address was given. Text counts where it is compared for equality with a `ctid`'s.

**What makes the call.** A function of our own would need a migration. `pg_trigger_depth()` is strict, stable and parallel restricted, which is what a probe needs, and SQL cannot give it arguments. Scans by `ctid` keep their plans.

**Triggers** were exempt, since they read `NEW.ctid` without a query. Recording each trigger's rows would cost every sale. Instead a trigger may use the address of a row that its transaction has written or locked, which is looked up only when the set lacks it.

**Inlined functions.** Searching a body's text would miss views. Inlining them ourselves, before the planner, would expand recursive ones in branches that it drops. So a query that calls one in `FROM` is copied, and planned again without inlining if its plan has a system column.

**Memory.** One word holds 64 neighbouring addresses. There are two generations of 400,000 words, about 50 MB in all by our estimate, and the older is dropped. Refusing at the limit would stop a loop over a large table, which needs only its latest address.

**Cost.** A statement without a `ctid` pays one look at its plan's list of dependencies for each run. We did not measure that.
In one run of a development build on a busy machine, selecting 50,000 rows took 8 ms for their keys, 28 ms for `ctid` and 93 ms for `ctid::text`. A loop that looked each up again took 556 ms, and 412 ms with `interlock.local_ids` on.

**A wrong assumption.** We took PostgreSQL's table of built-in functions for the only way to them. The JIT compiler goes by their symbols. It is off by default, but any session can turn it on. Such a plan is now interpreted.

## The switch

`interlock.local_ids` gives PostgreSQL's own behaviour back to a session. An operator needs it to match `top` with a query, and so do the tests that stop a backend with a signal.

## Measured

Three small members with 600 idle clients, a development build, and a machine with a load of 70 to 110 on 32 cores. Each figure is the median of a run, in ms, with `interlock.local_ids` on and off by turns.

| Statement | PostgreSQL's own | Group-wide |
|---|---|---|
| `pg_backend_pid()` | 0.16, 0.17, 0.17 | 0.41, 0.42, 0.59 |
| All of `pg_locks` | 0.59, 0.61, 0.49 | 0.75, 0.88, 0.54 |
| All of `pg_stat_activity` (a few dozen rows, against 600 more) | 2.7, 0.7, 1.0 | 18.8, 12.1, 10.8 |
| `pg_blocking_pids` for each of those rows (one call each) | 2.2, 2.3, 3.0 | 276, 335, 230 |

The last asks a gateway once for each row, so filter by `state` first. A transaction that notifies pays what `pg_backend_pid()` does. The cost to a sale, four uncontended locks, and to
planning, one more walk of the tree, was not measured.

The four scripts that showed the problem pass. Of the group tests, those that stop or count real backends now turn the switch on, and none lost an assertion.
