# An independent check

**The problem.** Those who built Interlock also wrote its tests and `interlock verify`, so one
misunderstanding could be in both. And every fault so far was staged on one machine, where a
partition is a filter inside the member and a kill leaves the page cache intact.

**What we did.** Someone who wrote none of it listed the promises, wrote a second recorder and checker
without reading `verify`'s (`tools/audit`, Python on libpq), and ran them on separate virtual
machines with real faults. `make audit` repeats the check on one machine, in about five minutes.
The newest outcome is [at the end](#the-final-check).

## The promises, and how each is checked

Clients raise the versions of 24 registers, one or two at a time, and leave a receipt for each. Every
transaction reads all of them. Half of the writes compute the new version in the client; the other half
are single statements, which the group may rerun or put in a convoy. Three clients stay with each
member (`auto`, `synchronized`, `local`), and three keep moving. All run in one process, on one clock.

| Promise | The record must show |
|---|---|
| 1. Acknowledged commits survive | Each has its receipts on every member at the end |
| 2. Two writers of a row never both commit | No version has two writers; no abort or refusal left a receipt |
| 3. One order, identical members | Any two snapshots are comparable; none has half a commit; all members end equal |
| 4. Synchronized reads are current; others are clean and never go back | Each saw every commit acknowledged before it began; every version seen has a receipt; a connection's snapshots only grow |
| 5. A minority refuses | No write or synchronized read both began and succeeded during a cut |
| 6. An old or empty disk catches up before it answers | The first transaction of a connection is current |
| 7. Reconnecting contradicts nothing | A client's snapshots only grow, across members |
| A member shows what it acknowledged | To every later transaction, `local` ones too |
| `interlock.outcome` is true | It agrees with the receipts |
| Errors are those of the interface | No other SQLSTATE |

**Not checked here:** that a suspect does not *vote*, which a client sees only if a commit is lost;
the staleness bound; constraints, schema changes, sequences and refusals; bounded memory.

**The checker can fail.** `doctor.py` plants one lie for each of the 16 checks in a good record, and
requires that check to notice. All do. That shows them alive, not that the workload would provoke
every bug.

## On separate machines

Five members of 8 cores, set up from `docs/operations.md` with TLS, were offered 14,000 sales a second
beside the recorder. Each row is one occurrence. The pause is the longest time in which the recorder
committed nowhere, and is listed from half a second. "Back" runs from the repair to the member's first commit.

| Fault | Pause | Back |
|---|--:|--:|
| Two followers cut off for 8 s | none | 1.9 and 2.4 s |
| The leader and a follower cut off | 0.6 s | 1.6 and 1.8 s |
| The leader is not heard | 0.5 s | 1.7 s |
| The leader hears nothing | 0.7 s | 1.7 s |
| The leader frozen for 8 s | 0.5 s | 0.7 s |
| Power cut on a follower, unsynced writes dropped | none | 19 s |
| Power cut on the leader | 0.5 s | not yet after 25 s, when the next cut came |
| Power cut on all, for 4 s | 10.6 s | 6, 8, 20, 24 and 35 s |
| A follower's disk at 20 operations a second, for 15 s | none | 1.7 s |
| The leader's disk likewise | none; it handed over in 1.1 s | 2.5 s |
| A follower's link at 100 ms and 20 Mbit/s | none | 2 s |
| **The leader's link likewise** | **a tenth of the rate for as long as it lasted** | |
| The same, after the fix | a tenth of the rate for 1.9 s | 1.6 s |
| The leader's disk full for 18 s | none | 20 s |
| The leader's machine destroyed, and `member replace` (650 MB) | 0.5 s | 20 s |
| On a later build, with less data: the leader and a follower cut off | 0.6 s | 2 s |
| Likewise, power cut on the leader | 0.5 s | 8 s |
| Likewise, power cut on all, for 4 s | 9.0 s | 5, 7, 8, 9 and 14 s |

No promise was broken in the 512,799 recorded transactions, the yardstick's check passed after the
runs, and no member's log spoke of a change that did not apply.

- In the first eight rows the load sank to about 9,000 a second, and lower after the last: the
  yardstick's clients never return to a member that they left, and ended up on few. Later runs
  reconnected them every 30 s.
- The times after a power cut or a full disk are PostgreSQL's crash recovery. The pause of 10.6 s was
  lucky, since two members had just recovered and had little to replay. Allow 20 s or more.
- Turns and convoys came later. They were in the rows after the fix, of the replaced machine, and of the later build.
- The guide did not mention `--data-dir`, or that an invitation must be unreadable to others. It does now.

### The bug: a leader behind a slow link

Flow control compares a member with the majority. A slow leader delays all alike, so nobody lagged,
and it was heard often enough to stay elected.

*Handing over whenever commits are slow* was rejected on paper: a group that is overloaded, or spread
over distant sites, would pass the lead around for ever. *Timing the gossip* was too, since it is read
only at each tick. Instead the leader pings five times a second while there are commits, and has the
others measure only while its own round trip to a majority is over 20 ms. It hands over when most are
four times better placed (`crates/replicator/src/flow/quorum_rtt.rs`). Under the same fault the lead moved
after 1.9 s, and after 1.7 s with only the delay or only the cap. `interlock bench slow-link` has since
brought that fault to one machine ([flow-control.md](flow-control.md)).

## Tests that were changed after they failed

Whoever changes a failing test must have someone else judge the change.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| `verify` asks its last outcomes on new connections | Yes: it reused one to a member that had been killed | As strict. The deposed leader's story became stricter. |
| `sessions`: `SET ROLE` on a newer connection | Yes: no stranger could get the old backend | As strict. |
| The simulation queues requests to a paused member | Yes: it dropped them | Stricter. |
| `assert_identical` reads the members' logs | It had missed a planted bug | Stricter. Widened to any corruption met while applying. |
| `bench overload` logs in on other threads, and later with a cheap password | Yes: the driver was the bottleneck | Accepted; more load reaches the group. |
| `bench overload` drops waiting buyers when the load falls | **No.** They waited because the group answered slowly | **Undone.** It hid a slow recovery. Shedding was then rebuilt. |
| The protocol fuzzer describes no old statement in a failed block | **No.** The gateway differed | **Weaker than was said**: it described none in any block. Restored for live blocks; the gateway was then fixed for most failed ones. The rest is a documented difference. |
| The fuzzer ignores a ParameterDescription before `0A000` | **No** | **Still weaker.** Harmless, and now a documented difference. |
| The fuzzer closes an unnamed `COPY` | Yes: rebinding it waits for data on any server | Accepted. |
| `logins` expects `0A000`, not `42501` | Yes: a guess | As strict. |
| `conflicts`: the winner writes a new value | Yes: its set-up pre-empted nobody | As strict. |
| `schema_fuzz` allows `08007` for a session ended over its temporary view | Yes: ending it is documented | Accepted; stricter about all other sessions. |
| `roles` checks `session_user` only for replayed DDL | Partly: it asked for more than is promised | Accepted. Rights and every way out are still checked, but see below for concurrent indexes. |
| `schema` loads PL/pgSQL before storing its setting | Yes | As strict. |
| `schema_races` replaces a function by one that no longer fails | **No.** Put back, it still gets `22012` at `COMMIT`, not `40001` | **Still weaker; not fixed.** Nothing commits, and a retry would get that error too. Now a documented difference, with a test. |
| `sabotage` drops two concurrent indexes before it compares members | **No.** With a function that only claims to be immutable, they are valid on some members only | **Undone.** The system was fixed, and the test compares them again (`review.md`). |
| `sabotage` drops its deepest view with more stack | Yes: the `DROP` ran out of stack where it was sent | As strict about the `CREATE`, which is its subject. |

## Repeated after the last fixes

Commit `59c8358`, whose code is that of `d7ab639`, was checked on one machine by someone who wrote
none of it. Each command ran once. The runs on separate machines were not repeated.

| Run | Counts | Outcome |
|---|---|---|
| `make audit` | 5 members, 8 faults, 21,423 transactions, 6,916 acknowledged writes | All 16 checks passed, and all 16 lies were noticed. The group's longest pause was 0.7 s. |
| `interlock verify --members 5 --seconds 60`, seed 3658883323 | 22 faults, 47,983 transactions, 33,360 commits, 1,392 outcomes asked for | Every promise was kept. The longest pause was 4.6 s, for an old disk while the two members that remembered were frozen. |
| All of `sabotage`, the four `verify::it_catches` tests, and the `roles` test below | 31 tests | All passed. |

**Promised, and shown by neither checker:** flushing and power cuts, since a kill leaves the page
cache intact; the staleness bound and bounded memory; shedding with `53000`, which no client got;
refusals with `0A000`; exclusion constraints and row locks; the README's speeds, since the load was
under 1,000 transactions a second. Only `verify` covers unique and foreign keys, sequences, schema
changes and a suspect's vote. The audit asked for just five outcomes.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| `verify`'s tests repeat a sabotage that was cancelled (`9ec88da`) | Yes: a member must cancel what holds up an applier | As strict. A cancelled statement changes nothing, any other error is final, and the same findings are required. |
| `sabotage` keeps its two concurrent indexes (`d7ab639`) | Yes: dropping them hid a difference | Strict again. The comparison includes whether each index is valid. Its other edits since the table above only add cases. |
| `roles` looks in the logs for a worker that escaped (`d7ab639`) | Yes: a valid index no longer shows that a worker succeeded | Needed, but **the test is weaker than before that commit.** |

The last verdict comes from reading the code. The test's function calls a volatile one, so the origin
sends the rows whether or not a worker fails. That makes the index valid everywhere, perhaps before
any other member's worker has called the function. An escape that happens is logged and caught, but
nothing requires a worker to try. The test needs an index that only the workers can finish.

Since then it has one, and requires both other members' workers to log that they tried. The fuzzer's
ParameterDescription and the `40001` of `schema_races` are strict again too, after fixes to the system
(`review.md`). The fuzzer still describes no unnamed statement in a failed block.

## Tests that were changed since `035777d`

Judged by someone who made none of the changes, from the differences. Two were made before their
test was first committed, so only the result could be judged.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| `schema_races` expects `40001`; the fuzzer overlooks no ParameterDescription; `roles` makes the workers try | No; the first two follow fixes to the system | Stricter. |
| `unfit_entries` gives its boxes an area, after a failure | Yes: a worker may mend the index, and by chance one could | As strict. The assertions are the same. |
| `a_long_key_…` got other data, before its first commit | Not seen | It would have passed had no entry failed. It now requires that the index was set aside. |
| `verify` has two more clients a member, and stamps | No failure | Stricter. The other clients keep their seeds and rates. |
| Two more kinds of fault changed what seed 1 draws | No failure | **Undone.** The short run names its 18 kinds, and passed. The new two have a test of their own. |
| `08007` is allowed if `is_in_doubt()` | No failure | The same rule, extended to stamps. |
| Groups share one `initdb`, and are founded without a flush | No failure | As strict: no test cuts the power, and `operator` still founds the real way. |
| `Machine::join` passes the authority's key, and `operator` checks its mode where it now lies; `data_dir` tries format 99 | They follow the system: members get no such key, and 2 is a real format | As strict. |
| The simulation derives its list of faults | No failure | The same faults in the same order. |
| `silent_connections_are_closed…` failed once | No | The system was fixed, and the test is untouched. |
| A rider that cancels may get `40001`, after a failure before its first commit | Yes: a cancel ends the retries, and may come too late to stop the statement | Accepted, and now a documented difference; each commit is still counted once. But it took `57014` from any client. Now those who cancel nothing must always commit. |

## Repeated for `58982e4`

By someone who wrote none of the system. **No record broke a promise.** No run was repeated after a
failure, since none failed; there are three sets because the code changed twice meanwhile.

### What the audit could not have seen

It prepared no statement, so it never met a kept executor. It changed no schema, its pools were too
small for `memory` to do anything, and it would have taken a crashed backend for one more fault. So the
old clients were kept, and these were added:

| Added | The record must show |
|---|---|
| Prepared statements with generic plans: a `LEFT JOIN` in which half the rows match, `FOR UPDATE` with `LIMIT`, `UPDATE`, `INSERT` | All of the above, and that each join found just the receipts of its snapshot and its parameter |
| A schema change each second: a function is replaced, half of the time with a column's type, a column or an index | No statement ran a function older than its snapshot |
| Ten clients that raise three hot rows in pipelines, without reading others | All of the above. In a trial of 8 s, 2,353 of 3,747 commits went in convoys |
| Pools of 512 MB, and a follower behind a slow link | No log speaks of a backend that crashed |
| | Each kind of transaction succeeded at least once |

**It can fail.** There are now 19 checks and 19 lies, and each is noticed. Better, it finds a real bug:
in 8 s on a build from before `f7102a0`, 456 transactions got `XX000`. The search of the logs for a crash was not made to fail.

### The runs

| Commit | Run | Transactions | Acknowledged writes |
|---|---|--:|--:|
| **`58982e4`** | **Separate machines** | 269,426 | 85,704, of which 299 changed the schema |
| **`58982e4`** | `tools/audit/run` | 65,732 | 30,226 |
| **`58982e4`** | `interlock verify`, 60 s, seed 3432216147 | 73,423 | 53,792 |
| `b5455cc` | Separate machines, without the replacement | 289,854 | 90,782 |
| `b5455cc` | `tools/audit/run` | 57,543 | 25,884 |
| `b5455cc` | `interlock verify`, 60 s, seed 3683527094 | 65,495 | 47,214 |
| `1f1885b` | Separate machines, without the wipes | 290,520 | 92,583 |
| `1f1885b` | `tools/audit/run` | 53,504 | 23,627 |
| `1f1885b` | `interlock verify`, 60 s, seed 3941862233 | 62,929 | 45,926 |

On separate machines, five members had 8 cores and 8 GB of buffers each, on huge pages, and two had
`brisk_max = 2`. Beside the recorder `interlock bench` offered 8,000 sales a second, 2.6 million in the last
run, where another client also built 44 concurrent indexes. Each time the bench's audit and `interlock check` passed,
and no member logged an error. The last run's faults, once each, with "pause" and "back" as above:

| Fault | Pause | Back |
|---|--:|--:|
| Two followers cut off for 8 s | none | 1 s |
| The leader and a follower cut off | 0.6 s | 1 s |
| The leader is not heard | 0.5 s | 1 s |
| The leader frozen for 6 s | 0.5 s | under 1 s |
| The leader killed | none | 8 s |
| A follower's link at 100 ms and 20 Mbit/s, for 15 s | none; it stepped aside in 1.6 s | 8 s |
| The leader's disk at 20 operations a second, for 15 s | none | 1 s |
| Power cut on the leader | 0.5 s | 15 s |
| Two members wiped at once | none | 6 and 7 s |
| Power cut on all for 4 s, while a wiped member fetched the database | 5.9 s | 2, 4, 4, 4 and 10 s |
| The leader's machine destroyed, and `member replace` (894 MB) | 0.6 s | 9 s from its start |

The recorder also saw nothing for 1.0 s at a time without a fault, when the sales did not pause.

| Promise | Verdict |
|---|---|
| 1. Commits survive | Kept, with unsynced writes dropped on one member and on all |
| 2. One writer wins | Kept; 18,780 writes got `40001`, and left no trace |
| 3. One order, identical members | Kept |
| 4. Reads | Kept. The stalest `auto` read was 0.4 s behind, against a bound of 1 s; the stalest `local` one 11 s |
| 5. A minority refuses | Kept in three cuts |
| 6. Catching up first | Kept for answers. For votes, see below |
| 7. Reconnecting | Kept |
| Errors, outcomes, prepared statements and schema changes | As documented; only three outcomes were asked for, and 1,688 by `verify` |

**Votes show only in the members' logs.** At `1f1885b` the replacement voted 6 s before it had the
database, and no record showed it; the [simulation](simulation.md) found that. At `58982e4` it waited. But promise 6
has an exception, by design: when all have restarted, an election needs everyone, so an empty disk takes
part. After the power cut the wiped member even led for 1.3 s, with a log and no database.

**Not checked:** shedding with `53000`, which no client got; refusals with `0A000`; bounded memory;
exclusion constraints; that a row lock stops anyone; a full or failing disk; an old disk on separate machines; certificates; backups;
other sizes than five members; any speed. Only `verify` covers foreign keys and sequences.

### Tests that were changed meanwhile

| Change | Was the test wrong? | Verdict |
|---|---|---|
| The simulation tells the core whether its checkpoint reaches its log (`b5455cc`), after seed 518694 failed | No; the system was fixed, and needs that input | As strict. Faults, limits and checks are untouched. That seed and 372,000 new ones pass, and the four planted bugs that were tried are still caught. It works the fact out afresh at every step, so only the tests of real groups cover how a member reports it. |
| The schema fuzzer's variable has a new name | No failure | The same default course. |

## Repeated for jobs, exclusion constraints and the witness

By someone who wrote none of the system, and who did not use `verify`'s code. The audit had no large transaction, no
exclusion constraint and no reboot, and asked for three outcomes in a run. Its old clients, checks and faults were kept.

### What is newly promised, and what the record must show

Four tables are each rewritten whole, again and again: 3,000 rows, 1.6 MB in 1,000 rows, 40,000 rows, and 2,500 rows
together with a change of columns, a rewrite or a `TRUNCATE`. Small transactions update single rows of the same tables.
Each raises a register, so all the older checks apply to jobs too. One client in ten hangs up on its `COMMIT`, and one
commit in ten is asked about while it is under way. Other clients book, extend and update legs of the same seat.

| Promise | The record must show |
|---|---|
| A job commits everywhere or nowhere, and no snapshot sees half | In every snapshot, all rows of a table have the version of its register. At the end, each table has one digest on all members |
| A schema change and its rows appear together | The catalog of that snapshot has just the column of that version |
| A job and a small writer of one row never both commit | The rows' counters add up to the register of the small writers |
| A dead origin's tables are free within seconds | The table takes a write within 10 s, counting the seconds in which the group worked without the origin. Most such jobs are not asked about for 20 s, since asking aborts them |
| Exclusion constraints hold, also while rows are updated | No two bookings overlap; each booking agrees with its clients' answers; each `23P01` has a booking in its way |
| They conflict by overlap only | Neighboring legs, sold through different members, never lose to each other |
| `interlock.outcome` never lies | It agrees with the receipts, during a commit, after it and at the end |
| A restart without a reboot is trusted | A bare majority commits again after one or all of its members were killed |
| An old disk is not, even without a reboot | Nothing commits while that disk is the only link between the old majority and a new one |
| Commits in procedures and beside temporary tables are like any other | All the older checks |
| `57P03` and `58000` mean that it did not commit | No receipt. Only a job may get `58000` |

**It can fail.** There are now 30 checks and 30 lies, and each is noticed. On `0773710`, which ignored the ranges, it
reports 448 false conflicts between neighboring legs in 30 s.

**Our own mistakes.** The first trial reported unequal members. A job whose client had hung up committed between two of
the final reads, so writes had not stopped. The recorder now asks for outcomes before those reads. And in the first run, a
kill that was aimed at an origin came a second late, when its job was mostly over. Later runs strike within 0.1 s.

### The runs

Five members of 4 cores each had a virtual machine, with TLS between them, and `interlock bench` offered 3,000 sales a second
beside the recorder. Each run lasted 560 s, and none was repeated after a failure. Jobs are counted if they were acknowledged.

| Commit | Faults | Transactions | Acknowledged writes and bookings | Jobs | Outcomes | Broken |
|---|---|--:|--:|--:|--:|---|
| `3a7bad0` | 19, by plan | 224,505 | 72,342 | 1,351 | 1,878 | nothing |
| `0dfc747` | 26, at random; the largest job had 200,000 rows | 285,301 | 80,556 | 731 | 1,750 | nothing |

The random faults included a 10% loss of packets, disks at 3 MB/s, and partitions that one member bridged. The sales never
paused for more than 0.4 s in that run, and a table was free at most 4 whole seconds after its job's origin had gone.

`interlock verify` ran for 120 s on machines of its own, with 12 seeds at `3a7bad0` (three to nine members) and 8 at
`0dfc747`. Every promise was kept. Seed 12 had once given a `40P01`, and did not again. In that history a migration
built one index and dropped another, which is the deadlock that `72c5858` fixed while that run was under way.

**A job can hold up its tables while a majority recovers.** The log goes on as soon as a majority stores it, so sales resume
on the first members that are online. A job that starts then cannot get its votes until a majority's PostgreSQL has
recovered, and its tables stay reserved meanwhile: for 10.7, 11.5 and 13.4 s in the first run. That breaks no promise.

### The final run, at `e69fa72`

The first run's plan was repeated, with the clients that commit in procedures and beside temporary tables. Each command ran once.

| Run | Faults | Transactions | Acknowledged writes and bookings | Jobs | Outcomes | Checks |
|---|--:|--:|--:|--:|--:|---|
| Separate machines | 19 | 473,213 | 149,793 | 1,856 | 1,991 | All 30 passed, and so did the audit of the sales |
| `tools/audit/run`, on a busy machine | 15 | 68,787 | 25,682 | 340 | 1,232 | All 30 passed, and all 30 lies were noticed |
| `interlock verify`, 120 s, seeds 12, 121 to 123 and 221 to 224 | 324 | 1,443,731 | | | 55,683 | Every promise was kept. The longest pause was 4.3 s |

A pause is the longest time in which no register was written, which jobs can cause too. It is listed from half a second.

| Fault on separate machines | Pause |
|---|--:|
| An origin killed in mid-job: a follower, then the leader | none |
| An origin frozen in mid-job for 14 s: a follower, then the leader | none, and 0.5 s |
| The leader and a follower cut off; the leader not heard | 0.6 and 0.5 s |
| Power cut on a follower, then on the leader | 0.6 and 0.5 s |
| The leader's disk at 20 operations a second; a link at 100 ms and 20 Mbit/s | none |
| An origin wiped in mid-job | none |
| Power cut on all, for 4 s | 8.1 s, and then 5.4 s in which sales went on |
| A member stopped to copy its disk | none |
| Two cut off, and one of the other three killed and restarted | 0.5 s, and then 4.8 s in which sales went on |
| The old copy put back without a reboot, as the only link between two majorities, for 33 s | 34.0 s, as is required |
| All killed without a reboot, and only three restarted | 5.1 s, and then 6.8 s in which sales went on |
| An origin's PostgreSQL killed in mid-job; a follower frozen; a follower's unsynced writes dropped | none |

Promises 1 to 5 and 7 were kept, as were all those in the table of new ones. Of the 108 jobs whose clients got no verdict, none
kept its table for more than 3 whole seconds. Promise 6 was kept for answers, but see below for votes.

**Open: a member with an old copy was counted before it had a database.** No client can see this; its log shows it, in both planned runs.
It found that its database was a copy and must be replaced. Once its log had caught up it was cleared, and only 1.5 s later did it
discard that database, and fetch another for 7 s. [The rule](../crates/consensus/README.md#clearing-a-suspect) is that a suspect must first
hold a database, and the wiped member did wait. The cause seems to be that `holds_state` starts true for any database that exists, and turns
false only when the transfer begins. It held the whole log and nothing was lost, but for those seconds it was counted as a copy that it was not.

**Not checked:** an old disk that only the witness can tell, since the audit's are copies of files, which a member also recognizes
as such (`verify` has that fault, on one machine); jobs of over 200,000 rows, and so escalation and old snapshots; voiding; concurrent index
builds; `disk_never_rolled_back` and `vouch`; a full disk; changes of membership under load; `53000`; bounded memory; any speed.

## Repeated for locks and page-by-page transfers

By someone who wrote none of the system, on one overloaded machine, with five members and debug builds. **No record holds a wrong answer
or a lost commit. The check found a crash and a deadlock**, and both were mended. The final commit, `911651d`, passed every run.

### What is newly promised, and what the record must show

The old clients, checks and faults were kept. `tools/audit/run INTERLOCK --locking` turns locking on; clients that compute a
version themselves then ask for REPEATABLE READ. Ten new clients take a lock, read the last number of a series, and insert the next, which
no constraint guards (`locks.py`). Some read before they lock, some dawdle, and some hang up on their commit. Another 24 list every member.

| Promise | The record must show |
|---|---|
| 8. Two holders of a lock never both commit, also when one loses it | Each series counts 1, 2, 3: under advisory locks of a transaction and of a session, `FOR UPDATE` and `SKIP LOCKED` |
| 8. No increment is lost | Likewise for `SET n = n + 1`, and for a value that is read `FOR UPDATE` and written back |
| With locking on, every statement is current | A transaction's second statement sees all that was acknowledged before it was sent |
| Locks end with their holders, and deadlocks are found | The lock table is empty at the end. The registers never stand still for over 10 s while all members sell other things |
| `57P01` means that it did not commit | No trace. The audit used to allow either outcome |
| A session is moved only in place of a transaction's first statement | Never later, and never under a session's lock |
| 1. A commit needs a majority that have a database | Nothing commits while the third of three is being transferred. Then the other two lose their disks, and no commit is missing |
| A transfer that is cut short gives a right database | Equal members, after its recipient is rebooted, cut off and killed, and its donor is killed |
| A hinted row or a paced job changes no answer | All the older checks, whose hot rows and jobs use those paths |

Other new faults: each member is stopped by an operator, the lock manager is frozen for 0.3 to 1.2 s, and each member twice for 1.3 s.

**It can fail.** There are now 38 checks and 38 lies. Real groups fail them too. With the clients' locks taken out, 806 numbers were repeated
and 304 increments lost in 90 s. With locking off, 129 second statements were stale in 10 s.

### What failed

| Commit | Failure | Cause | Mended in |
|---|---|---|---|
| `02425d1` | In `verify`, seed 1, a healthy member panicked as a partition healed, and stayed down | Flow control read the clock before it took its mutex, and another thread stored a later time | `326fe0e` |
| `02425d1`, `15b3dd8` | With locking on and no fault, a table could be neither read nor written on any member | A schema change waited for a reader, the reader for a large job's row lock, and that job for the schema change | `c10c278` |

**The audit had hidden that deadlock.** It asked for the outcome of a silent schema change after 3 s, which aborts it. Only a trial that stopped
at the right moment showed it. The audit now waits 20 s. A load made to provoke it hung `15b3dd8` within 5 s, and not `c10c278` in 60 s.
The mended audit meets it twice in 60 s on `15b3dd8`, and fails; on `c10c278` it passed 100 s. One group freed itself once its clients were killed. Two others stood for two minutes
after their clients had given up, with 8,200 locks held, until they were removed. Their logs were not kept, so we have not shown why those lasted.

**Our own mistakes.** The first run failed two new checks, which were wrong, and were replaced. A digest of the new table sorted by a column that is not unique; the rows
were equal, and are now compared one by one. And it forbade *reads* while the third member had a log and no database. For 2.3 s those succeeded, and were current, as
is allowed. `--shortage` forbids every write in that time, and none committed in that record. A second reader [has judged both](strict-checks.md#those-changes-judged-by-another).

### The runs

| Commit | Run | Transactions | Result |
|---|---|--:|---|
| `02425d1` | Audit, locking on | 87,414 | Our two mistakes; nothing else. 127 sessions were moved |
| `02425d1` | Audit, locking off | 108,188 | Passed. 104 sessions were moved, and 7 transactions lost their locks |
| `02425d1` | `verify`, 40 s of old disks | 82,101 | **The panic** |
| **`911651d`** | Audit, locking on | 113,264 | All 38 checks passed, and all 38 lies were noticed. 118 sessions were moved |
| **`911651d`** | Audit, locking off | 124,282 | The same, also with 118 |
| **`911651d`** | `verify --locking`, 60 s, seed 2 | 42,649 | Every promise was kept |
| **`911651d`** | `verify`, 60 s, seed 3 | 58,012 | Every promise was kept |
| **`911651d`** | `verify`, 40 s of old disks, seed 1 as before | 29,285 | Every promise was kept |

Each ran once, and `verify` with `--rate 300`. The registers' longest pause in which commits were allowed was 3.6 s with locking on, while the leader applied slowly, and 4.0 s with it off, after two
disks were wiped at once. With locking on, 9 of 24,240 inserts that conflict with nothing got `40001`. The documents allow that during faults, but the audit did not keep those messages.

### Tests that were changed meanwhile

| Change | Was the test wrong? | Verdict |
|---|---|---|
| The simulation counts a member against its limit on disk faults until it has a database again | No; the new fault of a failed database needs it | As strict. With that fault off, the old rule and the new give identical tallies for 3,000 seeds. With it on, the old rule lets all databases be destroyed. Each commit is now checked for a majority of databases too. |
| It draws from three more kinds of fault | No failure | Accepted. Its 500 seeds now have 421 wipes for 500, 264 flipped bits for 291, and 825 rollbacks for 663. |
| `verify`'s imitation of a snapshot keeps no timestamps | Yes: a member would now take it for a copy | As strict. In seven such faults no member fetched a database, so each went on from its old one. |
| `verify` at READ COMMITTED orders one statement's snapshot, and allows one more `23503` | No failure | The same with locking off, and at REPEATABLE READ. |
| Disks that were all moved after a crash need `accept-copy` | It follows the system, which no longer trusts such a copy by itself | As strict about data. The group now waits for an operator where it used to go on. |
| `outrun_the_log` ignores a failed insert | No failure | **Slightly weaker** for the one older test that now uses it, which had required those inserts to succeed while a follower was down. |
| The voided large schema change is held up by a sequence, not a table | Yes: a table's lock is now passed on | As strict. The same states are awaited. |
| The writers that rely on a voided commit ask for REPEATABLE READ | Yes: at the default level they now conflict | Stricter: all three must commit. Nothing asserts that conflict in this test. |
| Two tests of a job's coordinator expect an abort after 60 s, and a commit by a bare majority after 15 s | They follow the system, which used to wait for ever | As exact. No job commits without a majority. But a job can now leave two of five members behind, which the old test forbade. |
| The simulation gives a dead member's locks one second from the election, if there is still no leader after 0.8 s | Partly: for a dead *manager* only "once there is a leader again" is promised | **Weaker.** It was loosened twice after failing. It allows up to 31 s, also when a follower died, and nothing bounds how often. In 600 seeds, 1 of 472 evictions used it. It should apply only to a dead leader, and to a small share. |

**Not checked:** separate machines, real power cuts, and a failing or full disk; other sizes than five members; a lock on one connection that guards work
on another; locks inside functions; `NOWAIT`, `lock_timeout` and the order of queues; waits for unique values and foreign keys, except by `verify`; that `40001` is
rare with locking on; that a moved statement had no effect outside its transaction; how evenly clients are spread; that a transfer sends less when it resumes; whether jobs were
in fact paced, or hints used; any speed.

## A read that "went backward" under slow members

The recorder that checks the list of promises once reported this in its run 8 (slow and hung members, locking off). That record was lost. **We reproduced the report, and it was the recorder's fault, not the server's.**

After 3 s without an answer its client goes on through a new connection, and half of the time leaves the old one open. The check keeps one clock for each *client*, so a late answer on the old connection
binds the next read on the new one. Promise 4 is about one connection, and promise 7 about what was seen before reconnecting. A client with two connections [must ask for `synchronized`](../docs/applications.md#what-a-read-sees).

With that patience cut to 0.3 s, 100 s of run 8 gave two reports. Both were of this kind:

| The old connection, to member 1 | The new one, to member 2 | The read that was blamed |
|---|---|---|
| Asked at 67.192 s, answered at 67.955 | First used at 67.702 | Began at 67.969, and not synchronized |
| Asked at 61.303 s, answered at 61.880 | First used at 61.752 | Began at 61.888, and not synchronized |

We judged the same record by the promises' own words: a clock for each connection, and every read bound by all that its client had seen when that connection was first used. It passed, and that check still caught
all 137 doctored histories. We cannot show that the lost record was of this kind too.

**A second fault of the recorder** spoiled an unchanged rerun of run 8, with a "lost commit" and 93 other reports. A builder of indexes that had been given up on took its client's new connection while that was in use. Python raised
an error, and each later reply on that connection was taken for the next request's: the lost commit was "acknowledged" in 0.1 ms. Every report was about that one connection, or about a table that it had wrongly been told was made.
A run that says `a client raised RuntimeError('readexactly() …')` is no evidence. The cure is for a builder to keep to its own connection.

With that cure alone, run 8 then passed (57,685 transactions), and so did run 13, unchanged (67,917). Each ran once.

## Repeated after the fixes for correctness

The recorder of [the list of promises](../docs/promises.md) ran its 17 standard runs. **The recorded histories were not extended with new requests or faults.**
So they say nothing of a bug that needs a request or a fault which they lack, and most of the mended ones do.

### At `945cb8a`, on a very busy machine

17 runs, 328 faults, 543,721 transactions, 293,034 acknowledged commits and 19 violations. No commit was lost, and no seat was sold twice. Five runs failed:

| Seed | What was recorded | What became of it |
|--:|---|---|
| 5 | One `57014` for a `statement_timeout` that the client did not have | [Mended](bugs/late-timeout-strikes-next-client.md), with a test. The record cannot prove that this was its cause. |
| 6 | One `XX000`, "lock reference is not owned by resource owner" | [Mended](bugs/rollback-leaves-a-lock-behind.md), with a test. It had also crashed PostgreSQL. |
| 9 | A new member exited 11 times and never came online, since its port was in use | [Mended](bugs/dev-gives-out-ports-twice.md) in `interlock dev`, with a test. |
| 10 | Three alarms, for a log line that spoke of a void | [A false alarm](bugs/donor-line-speaks-of-a-void.md). It was ended by rewording that line, and no behaviour changed. |
| 17 | Two needless `40001`, beside an `ALTER SEQUENCE` | [Mended](bugs/leased-value-loses-to-an-open-change.md), with a test, for a transaction that draws after its member knows of the change. One that drew before still gets it. |

**A later pass of seed 10 or 17 is no evidence of a fix.** The line that set off seed 10's alarm no longer has the word that the check looks for. And seed 17's check excuses a `40001` beside a schema change
unless its detail names a table. That detail was corrected to name a sequence, so the check now excuses this very case.

### The reproduction scripts, at `e733b43`

221 of 225 pass. Three show open bugs, and one gave no verdict:

| Script | Result |
|---|---|
| `asyncpg-never-gets-past-a-member-that-is-cut-off.py` | [Open](bugs/old-drivers-stop-at-a-refusal.md) |
| `statements-wait-and-deadlock-where-postgres-would-not.py` | [Open](bugs/rows-without-a-key-wait-needlessly.md) |
| `majority-waits-for-a-whole-transfer.py` | [Open](bugs/majority-waits-for-a-transfer.md) |
| `schema-change-outlives-history.py` | Ran past its limit of 400 s, because of [the cost of locking rows one by one](bugs/rows-fetched-ahead.md). Its control took 188 s and committed; the case that it is about never finished. It did the same at `945cb8a`. |

### At `e452b60`

Run once, by someone who wrote none of the fixes, with the same seeds and options. **All 17 runs passed:** 443 faults, 788,465 transactions, 435,841 acknowledged commits and no violation.
Each of the 66 promises that the recorder covers was put to the test. All 137 doctored histories were caught, and no client of the recorder raised an error.

Seeds 5, 6 and 9 had each failed on a rare coincidence, and a seed does not fix the timing. So their tests say more for those fixes than these passes do.
With a majority well, the longest pause of one kind of work was 7.7 s, and the next was 6.4 s, beside a slow disk. The recorder took neither for a stall.

### Real drivers, at `e452b60`

17 drivers and pools sold contended seats, once in each of four settings: locking off and on, with members stopped, killed, frozen and cut off; crowded onto one member; and on plain PostgreSQL.
**The check failed, with one false error.** With locking off, psqlODBC got `25P02` in one of its 2,290 sales, though its program had seen no error that ends a transaction.
No confirmed sale was missing, none that was denied was stored, none was stored in half or twice, no seat was sold twice, and no client hung. The other three settings had no violation.

The record keeps only the error's text, and no logs, so it shows neither the statement nor the cause. Nothing in it points to a fault of the check, so it counts against D10. It was not run again.
The same error was then provoked with the driver's trace on, which showed [its likely cause](bugs/driver-swallows-a-conflict.md). That bug has since been mended.

### The audit with locking on, at `d255cd2`

`tools/audit/run --locking` ran twice, with the debug build and its own limits, on four cores of a machine whose load was four to five times its cores. **Both runs failed.** Promises 1 to 8 held in both.

| Check | At `d255cd2` | With [abandoned blocks canceled](bugs/abandoned-block-keeps-its-locks.md) |
|---|---|---|
| Nothing holds up a whole group | The registers took no write for 42 s, of which 21 without a fault | Held |
| Orphaned jobs free their tables | 15 s, against 10. Another client's rewrite of that table committed after 7.4 s, so the rest was not the orphan's reservation | Held: 3 s at most, of 15 |
| Schema is as new as rows | Broken once | Broken once. It has since been [mended](bugs/function-older-than-its-rows.md) |

A run does not fix the timing, so the test of that fix says more for it than the second run does.

### Interleavings and the scripts for locks, at `894af16`

Run once, by someone who wrote none of the fixes. The outside checker of pairs of programs took its default sample: 227 pairs in 7,535 interleavings, in each mode.

| Locking | Wrong, hung, other errors or unrepeated | Both committed | At `ed69019` |
|---|--:|--:|--:|
| Off | 0 | 4,898 | 4,878 |
| On | 0 | 6,171 | 5,937 |

Of the 21 scripts for READ COMMITTED and for holders of locks, 20 pass. `statements-wait-and-deadlock-where-postgres-would-not.py` shows its [open bug](bugs/rows-without-a-key-wait-needlessly.md).
[Random schedules](random-schedules.md) were compared as well. After the fixes that came of that, 1,609 interleavings with locking on found nothing either.

## At `687624a`, with rare requests and faults

By someone who wrote none of the code. The debug build ran on eight cores, mostly four groups at once, on a machine whose load was two to five times its cores. Later commits were not checked.

### The standard runs

Each of the 17 ran once, with its seed and options unchanged: 390 faults, 586,974 transactions, 291,416 acknowledged commits and **one violation**. 64 of the recorder's 66 promises held, and all 137 doctored histories were caught.
No commit was lost, and no seat was sold twice. What [was said above](#at-945cb8a-on-a-very-busy-machine) of seeds 10 and 17 still holds.

**Seed 3 failed, and breaks B17 and D52.** Nothing committed for 20.3 s, against a limit of 15. All five members had crashed, every disk had been replaced by a copy, and the operator had accepted one.

| From that order | By the members' logs |
|---|---|
| 0 to 11 s | That member's PostgreSQL started. The logs do not say why it took so long. |
| 11 to 19 s | Two others fetched the database from it. The first commit followed the second transfer. |

The recorder is right: the pause was real. Its second part is [an open bug](bugs/majority-waits-for-a-transfer.md), without which it would have been within the limit. Nothing was mended, and the run was not repeated.
The next longest pause of all commits was 6.8 s, after the same fault. The longest of one kind of work was 12.2 s, for large updates.

### The new histories

[`tools/audit/corners`](../tools/audit/corners/README.md) sends the requests and faults behind bugs that the recorder never met, and has 15 checks. It ran seven times: 70 faults, 206,383 pieces of work,
99,037 commits that were judged, and **no violation by the system**. The tool changed between the runs, and only the last two used all of it as it is now.

| Seed | Members | Locking | Work | Result | What was changed after it |
|--:|--:|---|--:|---|---|
| 1 | 4 | On | 26,803 | Passed | |
| 2 | 4 | Off | 27,693 | Passed | The kills had missed the writing of a table's new file. They now wait for it. |
| 3 | 5 | On | 24,124 | **Failed**: three `08006` | The check was wrong, see below. |
| 4 | 5 | Off | 30,847 | Passed | A needless wait was longer than any calm, so none could be judged. There are now 30 s before the first fault. |
| 5 | 4 | On | 31,781 | Passed | The `LOCK` of the client who leaves held nobody up, even before its fix. It now waits for a later reader. |
| 6 | 4 | On | 31,252 | Passed | |
| 7 | 4 | Off | 33,883 | Passed | |

**Our own mistake.** Seed 3's three clients were told that contact with their backend was lost, each just after the run had killed a backend of their member. That is true, and the recorder allows it anywhere.
The check now allows it during such a kill alone, and demands that nothing committed. The same record then passed. A second reader found the change sound: a killed backend is a true cause, and the excuse ends with the kill. [The table of errors](../docs/applications.md#what-each-error-means) lacked `08006`, and now has it.

**It can fail.** Every run shows each check a doctored record. And older builds fail in real runs:

| Build | What the record showed |
|---|---|
| `d255cd2`, locking on | 243 grants of a lock beside a holder that conflicts, and 36 numbers sold twice. With locking off, a shorter run had 87 and 6. |
| `d255cd2` | With every member short of a link, one sold nothing. Frozen appliers were still there after 60 s. `REINDEX SCHEMA` got `40001`. After four kills in a rewrite, a sound WAL was taken for damaged four times. |
| `d255cd2`, locking on | `FOR KEY SHARE NOWAIT` failed beside an update, a deferred value was waited for at once, and writers waited behind a `LOCK` whose client had said goodbye. |
| `ed69019`, locking off | 20 ranges held numbers that were another's. `d255cd2` showed none, so these runs are no evidence for [the later fix](bugs/range-reserved-through-a-member-that-is-behind.md). |

Only doctored records have failed the checks of scans, increments, unique values, true duplicates, answers to commits and identical members.

**Not checked:** what the open bugs' tests send; which version of a row `FOR KEY SHARE` returns; cuts in one direction, and a relay that dies; two of the new faults at once; a power cut that loses the page cache during a rewrite;
and the fixes of imports, logins, session limits, temporary objects and machines that go back. Real drivers and the reproduction scripts were not run.

## At `56e0287`

At `dc6efa5`, runs by those who wrote the code had passed the check of real drivers, and 221 of the 225 reproduction scripts. Three showed the open bugs below.
The fourth was `one-slow-link-stops-sales-of-a-locked-row.py`, which led to [a fix](bugs/far-member-is-noticed-late.md).

`56e0287` was then checked by someone who wrote none of it. Each of these ran once, with its seeds and limits unchanged, on the debug build. The machine's load was up to four times its 32 cores.

| Run | Counts | Outcome |
|---|---|---|
| The 17 standard runs | 376 faults, 574,769 transactions, 304,644 acknowledged commits | No violation. All 66 promises held, and all 137 doctored histories were caught. |
| 17 real drivers and pools, in four settings | 151,941 confirmed sales on Interlock | No wrong answer, and no client hung. |
| `tools/audit/corners`, seed 1, 4 members, locking on | 10 faults, 41,317 pieces of work, 19,295 commits that were judged | All 15 checks held. |
| The reproduction scripts, six at once | 225 | **220 passed, and five failed.** The script of the slow link passed. |

| Failed | What it showed |
|---|---|
| `asyncpg-never-gets-past-a-member-that-is-cut-off.py` | [Open](bugs/old-drivers-stop-at-a-refusal.md) |
| `statements-wait-and-deadlock-where-postgres-would-not.py` | [Open](bugs/rows-without-a-key-wait-needlessly.md) |
| `majority-waits-for-a-whole-transfer.py` | [Open](bugs/majority-waits-for-a-transfer.md) |
| `moving-hot-row-collapses.sh` | 60 clients committed 42 a second, and two committed 85. It demands half, and got 49%. |
| `load-starves-the-log.py` | Beside a `COPY`, the worst second's p99 was 5,374 ms, against a limit of 500. The slowest second had 746 sales of 2,000, and the longest pause was 145 ms. |

The last two measure speed, had passed at `dc6efa5`, and ran while the machine was busiest. To look for a regression, each was then run on this build and, at the same moment, on the build from before its last two fixes,
at about half that load. In three pairs the hot row kept 72, 85 and 67% of its rate, against 72, 87 and 69% before. In one pair the worst p99 beside the `COPY` was 175 ms, against 127.
So the likely cause is a want of processors, and not those fixes. That is not proved, and **both still count as failures**.

What [was said above](#at-945cb8a-on-a-very-busy-machine) of seeds 10 and 17 still holds. **Not run:** `tools/audit/run`, `tools/audit/corners` with locking off, the interleavings, and anything on separate machines.

## From `4504037` to `d938f1a`, with fresh seeds

The recorder ran 54 times on the debug build, three at once, while the code changed. The machine's load was mostly two to five times its 32 cores. The first run was seed 13, which had shown
[a wrong answer](bugs/bitmap-scan-misses-a-new-page.md), and it passed. The others took seeds from 101, with the options of the standard set and new mixes of faults, in both modes, on three and five members.
Whoever ran them had written none of the code, but made the two fixes below. **The other 16 standard seeds were not run, and no later commit was checked.**

| Build | Runs | Faults | Transactions | Acknowledged commits | Failed |
|---|--:|--:|--:|--:|---|
| `4504037` | 15 | 528 | 998,856 | 534,123 | Seeds 112 and 114 |
| `54fb197` | 13 | 381 | 547,119 | 283,616 | |
| `32e3435` | 13 | 494 | 742,625 | 372,502 | |
| `4029bc5` | 8 | 327 | 446,300 | 226,839 | Seeds 141 and 201 |
| `85d0b1b` | 3 | 71 | 140,138 | 69,788 | Seed 204 |
| Just before `d938f1a`, with its change | 2 | 103 | 97,833 | 50,530 | |
| All | 54 | 1,904 | 2,972,871 | 1,537,398 | **Five** |

No commit was lost, no seat was sold twice, and no members differed.

| Seed | Violation | Outcome |
|---|---|---|
| 112, 114 | One false `23505` each, for an upsert (B14, D10) | [Mended](bugs/own-row-gets-a-duplicate-error.md), with a test. Both seeds then passed once. |
| 141, 201, 204 | Six alarms, for a new line in the log | [False alarms](bugs/eviction-line-sets-off-an-alarm.md). The line was reworded, and no behaviour changed. |
| 141 | Nothing committed for 19.6 s, against a limit of 15 (B17, D52) | **Not mended.** Two members of four failed at a planted commit. The PostgreSQL of the other two was starting, which took 16 and 25 s. The order to void was taken only when one of those had failed too. |
| 141 | A void took an order after 12 s (D19) | **Not mended.** The group waited for a member that had been killed just before the commit, and whose PostgreSQL took 14 s to start. |
| 204 | A bare majority committed nothing for 60 s (D42) | **Not mended.** A planted commit came while a member was dead, and so needed an order. The recorder gave that only when the fault was over, and commits resumed at once. Sales had stood for 112 s. |

The last three have one cause: **a commit that no member can apply stops all sales until every member has tried it, or an operator voids it.** That is [the rule](../crates/replicator/src/voiding/README.md#the-rule), since a silent member may have acknowledged it. It is [an open bug](bugs/failing-commit-waits-for-a-dead-member.md).
During the slow starts the load was over 150, with 3 GB waiting to be written to the shared disk. That is their likely cause, but the logs do not say. Seeds 141 and 201 passed once after the rewording, which says nothing about the pauses.

[`tools/audit/corners`](../tools/audit/corners/README.md) now also sends statements that wait for a table while their row moves to a new page, and transactions that upsert a new row twice. At `16372e3`, in runs of a minute,
14, 15 and 55 of about 1,000 such statements missed their row, all in bitmap scans, and 29 upserts got `23505`. It then ran five times from `4504037` to `4029bc5`, the last three with the upserts:
50 faults, 221,724 pieces of work, 18,168 such statements, and no violation.

## At `259c3d0` and `f423d14`

These were run by someone who had written some of the fixes. The recorder, its seeds and its limits were unchanged.

| Build | Check | Result |
|---|---|---|
| `16372e3` | The recorder's 17 runs | **Seed 13 failed**, with [an `UPDATE` that missed its row](bugs/bitmap-scan-misses-a-new-page.md). 469 faults, 909,155 transactions. |
| `259c3d0`, busy machine | The same | **Seed 6 failed**: [the group stayed down](bugs/accepted-copy-is-forgotten.md). 399 faults, 685,128 transactions. |
| `f423d14`, release build, idle machine | The same | No violation. 449 faults, 957,681 transactions, 541,641 acknowledged commits. |
| `f195b3d` | The 225 reproductions | 222 passed. `load-starves-the-log.py` [could not start its group](bugs/first-members-go-back-together.md). |
| `5c5791d` | The same | 223 passed. [Two](bugs/rows-without-a-key-wait-needlessly.md) [are open](bugs/majority-waits-for-a-transfer.md). |
| `5c5791d` | 17 real drivers | No wrong answer. |
| `4504037` | The recorder, eight runs with other plans forced: bitmap, sequential, parallel and generic | Seven passed. One counted PostgreSQL's own "lost connection to parallel worker" as a false error, twice, at the moment when its postmaster was killed. |

[PostgreSQL's own tests](../docs/compatibility.md) had not been run since the fixes began:

| Script | Result |
|---|---|
| `regression-suite` | 143 of 221 files match at `ed69019`, and 134 at `4504037`: [a whole library was refused](bugs/whole-library-is-refused.md). At `f64f932` the same 143 match again. |
| `isolation-specs` | 66 of 96 end as on one server, at `4504037`. |
| `regression-stress race` | **Failed** at `f64f932`, with [a damaged catalog](bugs/canceled-rewrite-damages-a-catalog.md). It passed with that fix. |
| `regression-stress drops`, `random-sql` | No member stopped, and all agreed, at `f195b3d`: 908 comparisons, and 12,757 statements. |

**Not run on that code:** `tools/audit`, the interleavings (last at `51d4646`), `make demo`, and the tests on two cores.

## Three testers at `a269bf9`

Each had the code, the promises and the known bugs, and wrote none of it. They worked for about 50 minutes on the release build, on a machine whose load was often over 100.

| Part | What was run | New bugs |
|---|---|---|
| The core | The recorder's 17 runs: 265 faults, 318,839 transactions, 148,385 acknowledged commits. `tools/audit/corners`, 146 reproductions, 2,448 new interleavings, and loads of their own under 51 faults. | [Parallel workers](bugs/parallel-worker-reads-unseen.md), [convoys](bugs/convoy-becomes-a-job.md), [a repeated `setval`](bugs/rerun-repeats-a-setval.md), [a rename](bugs/rename-lets-a-rollback-take-back-a-draw.md), and two of [row locks](bugs/row-lock-gets-another-key.md) |
| Clients and connectors | 75,861 random steps against PostgreSQL, 64,588 sales under 27 faults with a checker of their own, 15 drivers, and two job queues | [A row before its error](bugs/row-precedes-its-error.md), [the unnamed statement](bugs/unnamed-statement-changes-its-types.md), [`txid_status`](bugs/local-status-denies-a-commit.md), [`COPY`](bugs/copy-gets-two-ready-messages.md), [a right](bugs/shared-plan-skips-a-right.md), and [types' OIDs](bugs/statement-outlives-its-type.md) |
| The operator's tools | 104,734 sales under 73 faults, with 19 restores, 16 forced recoveries, 17 voids and 23 changes of membership; 12 imports and 4 upgrades | [A recovery that struck again](bugs/recovery-order-strikes-again.md), in two ways, [one that hung](bugs/recovery-hangs-without-advice.md), [an import](bugs/import-drops-serializable.md) and [an upgrade](bugs/upgrade-fails-on-an-event-trigger.md) |

None of those 17 showed in a record. All came of reading the code, or of a driver that had not been tried. The first tester counted 26 broken promises, with the known issues.

**Two of the recorder's runs failed,** and neither was run again.

- In seed 14 nothing committed for 18 s, against a limit of 15. Two members had no database, and the third took 13.6 s to start its PostgreSQL. That is [an open bug](bugs/majority-waits-for-a-transfer.md), and probably a busy disk.
- In seed 12 the recorder raised an exception of its own. By reading, two of its clients shared a connection. No check of a promise failed.

Other testers then attacked each fix for about half an hour, and their results are in its entry. They found about 40 more faults: gaps in the fixes, and about 15 that the fixes had caused. Most are mended, and the rest are known issues or recorded costs. **So the search has not run dry.**

While the disk was saturated, `a_copy_from_the_same_run_is_a_suspect_…` failed nine times, because PostgreSQL took a minute to start. Soon afterwards it passed in about 110 s on both this code and `a269bf9`. It was not changed.
A run of the fuzzer got `57P01`, because it waited for a `COPY` with an empty query, which [ends a session that has lost its locks](bugs/ping-vouches-for-a-lost-lock.md). It now waits with a Sync, and still fails on any `57P01`.

## At `a68a482`

This was a release build. Someone who wrote none of it ran each check once, unchanged. The machine's load was 35 to 137 for the first two, and up to 280 for the rest.

| Check | Result |
|---|---|
| The recorder's 17 runs | No violation. 336 faults, 404,548 transactions, 208,729 acknowledged commits. All 137 doctored histories were caught. |
| 17 real drivers | No wrong answer. |
| The interleavings, 7,535 in each mode | None was wrong or hung. Both programs committed in 5,092 with locking off, and in 6,413 with it on. **Three outcomes differed and did not come again,** one of them a double booking by a function that unlocks before its commit. In each a slow statement was probably taken for blocked, which is not proved. |
| The 225 reproductions | 206 passed, and the two open ones failed. Two lacked PL/Python or PostGIS, three missed their set-up, and twelve had not ended. |
| `tools/audit/run --locking` | All 38 checks of its record held. It was stopped before it had tested its own checker. |

An author of some of the fixes then ran those fifteen reproductions, and 15 passed. `interlock bench demo` passed.

**Not run on this code:** `tools/audit/corners`, the whole audit with locking off, and PostgreSQL's isolation specs.

## Three more testers at `a68a482`

Each had the code, the promises and the known bugs, and wrote none of it. They worked for about 45 minutes on the release build, at a load of 75 to 190.

| Part | What was run | New bugs |
|---|---|---|
| The core | The recorder's runs with new seeds, cut short: 310 faults and 210,653 acknowledged commits. A checker of their own: 79 faults, 90,425 commits and 1,020 migrations. 116 reproductions. | [A copy before a `TRUNCATE`](bugs/copy-then-truncate-loses-a-sale.md), [a voided lease](bugs/voided-lease-is-drawn-after-setval.md), [a repair from an old snapshot](bugs/repair-from-an-old-snapshot.md), [a caught refusal](bugs/caught-refusal-commits-half-a-sale.md), [a row that stayed locked](bugs/row-stays-locked-after-its-commit.md), [a stale procedure](bugs/procedure-reads-stale-after-a-commit.md) |
| Clients and connectors | About 20 libraries, nine of them under 14 faults. 11,500 tests of psycopg2 and SQLAlchemy. 288 races of migrations. | [knex](bugs/knex-confirms-a-lost-commit.md), [psycopg](bugs/psycopg-gets-out-of-step.md), [Prisma](bugs/prisma-6-runs-out-of-connections.md), [`CALL`](bugs/prepared-call-changes-its-columns.md), [a refused `BEGIN`](bugs/refused-begin-commits-what-follows.md) |
| The operator's tools | 77,553 sales beside 22 restores, 11 replacements, 8 forced recoveries and 13 voids | [A second void](bugs/second-void-stops-the-group.md), [`setval` in a backup](bugs/backup-has-a-later-setval.md), [an upgrade](bugs/upgrade-skips-the-refusals.md), [`can-stop`](bugs/can-stop-ignores-cut-links.md), [an old void](bugs/restored-void-hides-a-new-one.md), [unguarded tables](bugs/upgraded-tables-are-unguarded.md) |

Again 17 bugs, and none showed in a record under faults. The first tester counted 29 promises broken, 41 held and 15 not checked.

**Two of the recorder's runs failed,** and neither was run again. In seed 5110 nothing committed for two minutes, by [an open bug](bugs/failing-commit-waits-for-a-dead-member.md). In seed 5117 the recorder raised an exception of its own,
after one of its clients had waited 56 s behind an insert of 10,000 rows with locking on.

Six other testers then attacked the fixes. They found about 20 more faults, nearly half of them caused by the fixes. Nobody attacked the last two changes to sequences. **So the search has not run dry.**

The tests had failed twice at `8eb604d`, on a machine whose host took up to half of its processors' time: [in the fuzzer](bugs/true-error-passes-for-a-conflict.md) and [at hot rows](bugs/queues-for-several-rows-never-settle.md). Both were faults of the system, and both tests are unchanged.

## At `5ebb7f5`

This was a release build. The present code differs from it by two small checks of a sequence that is set back. Someone who wrote none of it ran each check once, unchanged, at a load of 45 to 100.

| Check | Result |
|---|---|
| The recorder's 17 runs | No violation. 398 faults, 638,040 transactions, 348,224 acknowledged commits. All 137 doctored histories were caught. They drew only one blackout. |
| The 225 reproductions | 221 passed, and the two open ones failed. Two lacked PL/Python or PostGIS. |
| The interleavings, 7,535 in each mode | None was wrong, hung or came out otherwise when repeated. |
| `tools/audit/corners`, in both modes | 20 faults and 103,481 acts. All 16 checks held. |
| 17 real drivers, at `12d1da5` | No wrong answer. |

The fuzzer's test passed 31 more runs at `437f429`.

**Not run on this code:** `tools/audit/run`, PostgreSQL's isolation specs, and the two seeds that had failed at `a68a482`.

## READ COMMITTED by default, from `1e8095df` to `3ffc079d`

Someone who wrote none of it tested for 45 minutes while it was being written: debug builds, three members on four cores, at a load of about 120. Plain PostgreSQL was the control.
**Twelve faults were found, and none showed in a record under faults.** All came from comparing two or three clients with PostgreSQL, and most from tables without a primary key or from whole transactions.

| Check | What was run | Result |
|---|---|---|
| Random pairs of 27 statements, on five kinds of table and in mixed modes | 8,303, and 4,395 of a whole transaction against a holder | Six of the faults below |
| Stories by hand: the start that moves, sequences, names, local ids, whole transactions, table locks | 170 | The other six |
| Nine ways to raise one counter, beside readers and draws, with renames, `ALTER`s and locks | Seven runs, of which three killed, paused and cut off members, mostly the leader | No lost update or commit, stale read, hang or starved client. Of over 110,000 values none came twice or out of order |
| The recorder, in the default mode | Seeds 101 and 103: 39 faults, 57,635 transactions | One false alarm |
| The recorder, optimistic | Seeds 102 and 104: 44 faults, 45,666 transactions | **Both failed,** by assuming the former default. Nothing else showed |
| The recorder, with locking on, unchanged | Seed 105: 15 faults, 21,712 transactions | No violation |
| Eight drivers in the default mode, under faults, at `8bf23341` | 16,955 confirmed sales | No wrong answer |
| The interleavings, two of each placing | 1,094 | None wrong or hung |

### The faults

| What happened | State |
|---|---|
| **A lost update.** With a nullable unique column and no primary key, a rival that changed that column, or inserted the row, was overwritten. The former default refused it. | Mended |
| Without a key, both writers committed if the first left the values as they were. | Mended |
| Both writers committed if the table was renamed between them. | Mended |
| Without a key, at REPEATABLE READ, one who had only locked the row failed the `COMMIT`. | Mended |
| An update of 40,000 rows stopped locking, and failed a holder's `COMMIT`. | Mended |
| So did an optimistic upsert whose `WHERE` was false. | Mended |
| So did a whole update of a row without a key, under `FOR KEY SHARE`. | Mended |
| A whole function that took a row by `SET n = n`, and inserted `max + 1`, got `23505` in 4 of 240 calls. | Mended |
| A lone client's first rows got the ids 3 and 4, since its script was run twice. | Mended for `setval`. Other second runs skip numbers, which is documented |
| `nextval` got `40001` in 14 of 90 tries, just after a savepoint had undone an `ALTER SEQUENCE`. | Mended |
| **A number was sold twice,** by a whole function and a holder's second connection. | [Mended](bugs/whole-transaction-passes-a-holder.md) |
| At REPEATABLE READ, a deferred foreign key loses at `COMMIT` to one who has only locked the parent. | [Mended](bugs/deferred-reference-loses-at-commit.md) |

**Seen once, and not explained.** At `e2342126`, in a run with faults and schema changes, one REPEATABLE READ `COMMIT` lost to "a conflicting change". A manager that does not lead switches screening off, which would do that. Nothing wrong was stored.

### Where the checks assume the former default

- **The recorder has no default mode.** A copy judged each statement by its own snapshot, made every client synchronized, and kept the increments that read without a lock. Its check for a needless `40001` was turned into one for a failed `COMMIT`.
  That gave the false alarm: the client had ignored an error of its statement, and sent `COMMIT` all the same.
- **Unchanged and optimistic, it reported 31 caught conflicts that committed, and 28 places taken twice.** It excuses the first at REPEATABLE READ, which optimistic now is. In all 28, one taker had read the table
  before it locked another row, while the last holder had worked through a second connection. PostgreSQL does the same at that level. The former default gave `40001`, so **this is a protection that optimistic transactions have lost.** Those runs count as neither passed nor faults.
- One run of the counters ended in an exception of its own. A whole update found no row while a rival deleted and inserted it, as on PostgreSQL.

### Tests that were changed or have gone

All changes to `tests/groups/faults` and `open` since `de37ec2` were read. No limit, timing, workload or seed has changed.

- Three tests of forced voids expect `unknown` for `aborted`. That is right, since such a commit may have been acknowledged.
- Four tests of stubborn backends stay optimistic, and four of jobs run without table locks. They are as strict as before, but **none has a twin in the default mode.**
- The two tests of founders' snapshots now set a size, and demand that the group waits and then has the sale. A group that has outgrown its size is covered only by the model.
- A machine's old memory and an overwritten file are now limits. Their tests make the same steps, and still demand that the loss shows.
- 29 names have gone. 24 have a successor under another name, which was matched by its name and commit, and not always read. Three tested code that was deleted: `only_a_copy_of_a_whole_table_is_taken_for_one`,
  `an_answer_is_never_too_early_however_much_is_forgotten` and `a_member_keeps_its_port_while_it_does_not_listen`. The two of old asyncpg became one, which asks only that it does as against PostgreSQL. That is weaker, and is in the changelog.
  A later count found 30, and all were then read. Ten successors are as strict, twelve expected failures became ordinary tests (four under narrower conditions), five tested deleted code, and three were weaker.
  The third had lost its `REINDEX` from another member, which is back.

**Not run:** the recorder's standard set, groups founded with five members, real disks, release builds, the other nine drivers, dumps and restores of sequences.

**At `3ffc079d`,** eleven of the twelve reproductions pass, and one more run of the counters, with four faults, had no violation. Whole transactions against holders failed no `COMMIT`.
Two of those runs had 53 differences from PostgreSQL. In the eight that were read, the control was stuck in a failed block, or the group had run a waiting statement again and so seen the holder's commit.

## Every mode, at `0e0450ca`

By someone who wrote none of it, on four cores, mostly with two groups at once. **No record lost a commit, sold a seat twice, drew an id out of order or shared a table lock. Four ways were found in which a rival fails a `COMMIT` with no fault.**

The recorder now has clients in the default mode, which ask for nothing, and its optimistic ones say so. It has four new checks: the first writer wins at READ COMMITTED, no rival fails a `COMMIT` while all members are well,
ids rise in the order of the calls, and table locks exclude in all eight modes. All 143 doctored histories are caught, six of them new.

| Build | Run, on five members | Result |
|---|---|---|
| Release | `interlock verify`, 75 s in each of the four modes and mixed, seeds 3801 to 3805: 199,317 transactions | Every promise was kept. The run at REPEATABLE READ drew only four faults. |
| Release | The recorder under faults: seeds 21 (default), 22 and 25 (mixed), and 26 (default, three members, with voids) | No violation |
| Release | Seed 27, mixed, under faults | **Failed:** an outcome was `unknown` after an `accept-copy`. D18 allows that by now. |
| Release | Seed 23, default, no fault | **Failed** by the recorder's own exception. Its index builder shared a connection with its next turn, after an insert of 20,000 rows had taken 32 s. That is mended. |
| Release | Seed 24, mixed, no fault | **Failed:** three `COMMIT`s lost to `CREATE INDEX CONCURRENTLY` |
| Debug, `cf80649a` | Seed 28, mixed, with 35 faults; seed 23 | No violation in 28. Seed 23 **failed** as 24 had. |
| Debug, a draft of `82e5b668` | Seed 29, mixed, with 16 faults; seed 24 | No violation in 29. Seed 24 **failed** by the last bug below. |

| A `COMMIT` failed because | State |
|---|---|
| It waited without its locks for an optimistic batch, and a table lock or an insert in another table passed it. A trial run showed that, and our first guess, the deputy's patience of 500 ms, did not fit the reproduction. | Mended by `82e5b668` |
| Such a batch committed over its row. | The same |
| An index was built `CONCURRENTLY`. Eight builds failed 51 of 954 commits, and none on PostgreSQL. | The same: none of 346 |
| An optimistic insert locked its own row. | [Mended](bugs/own-row-lock-passes-a-holder.md) |

**The `COMMIT` that was never explained** cannot be settled without its record. The last three of those bugs give the same words with no fault at all, so a manager that does not lead need not be the cause.

**Under faults, failed `COMMIT`s are only counted.** On the release build 16 failed for something other than lost locks. The eight that were read were all inserts into the tables that get their index `CONCURRENTLY`. The records of the other eight were not kept.
In seed 29 one waited 0.9 s, after a restart of all, and lost over a sequence that "another alters or sets". That one was not followed up.

### Where the recorder now asks for less

- An optimistic transaction may catch PostgreSQL's own `40001`. No transaction may catch the group's, which is stricter than before.
- A place may be taken twice if an optimistic taker began before a row holder's second connection had committed it, as at PostgreSQL's REPEATABLE READ.
- With `auto`, only a connection's first snapshot must be current. A later statement of its first transaction missed a commit that was 0.2 ms old. The guide could be read to promise more, and was corrected.
- After an `accept-copy`, an older name whose transaction is not stored may be `unknown`.

### Stories, beside PostgreSQL

| Against | Stories | Result |
|---|--:|---|
| Caught conflicts, `29f744a0` | 24 | None committed after a `40001` that PostgreSQL lacks. |
| Whole transactions and holders, `4f5ba187` | 18 | Seven sold a number twice before it, and none with it. |
| References, bulk statements and deferred triggers, `cf80649a` | 60 | No orphan or duplicate, and no second writer committed. |
| `ctid`s, `ac9a8cc6` | 22 | All 16 direct uses of a foreign address were refused, and five usual idioms work. An address that a PL/pgSQL function has just returned can still be compared with a constant. |
| A deleted key behind a schema change | 7 | Each second writer lost at its statement. |

### Arguments and changed tests

| | Verdict |
|---|---|
| A transaction id that a client stores as a number cannot be refused. | Confirmed. |
| A deferred trigger's write must fail the `COMMIT`. | Confirmed if the rival wrote the row, as at PostgreSQL's REPEATABLE READ. **Refuted** if it only locked it, which `cf80649a` then mended. |
| A transaction past 131,072 locks, or a holder while screening is suspended, may lose at `COMMIT`. | Accepted as choices, by reading. That the second takes two faults was not shown. |
| A test in `ddl::jobs` takes its `40001` at either step; `supervision` knows a process by its start time; two tests of bulk statements have more rows. | As strict. |
| A new test in `lock_keys` repeats a case whose write fails. | Strict about the `COMMIT`. It would pass if nearly every write failed, so the loop should go with [that bug](bugs/writer-loses-to-an-earlier-lock.md). |

**Not run:** the recorder's 17 standard runs, and so none that is only optimistic or has locking on; real disks; and any build with all those mends together.

## A second check, at `eb2996e4`

By another who wrote none of it, nor the recorder's changes. The runs had four cores of a very busy machine, with two groups at once.

**Eleven runs had no violation,** in 231 faults, 307,082 transactions and 159,434 acknowledged commits, on a release build without link-time optimization.

| Mode | Seeds |
|---|---|
| Default | 21, 23, 26 |
| Mixed | 22, 24, 25 |
| Optimistic | 1 |
| Locking | 2, 4, 13, 17 |

Three `COMMIT`s failed for something other than lost locks, which the recorder only counts unless all members are well. In seed 4 a `LOCK TABLE` overlapped a writer whose member was stuttering.
In seed 25 one failed while two members were stopped or paused. **The other is not explained:** it lost over a sequence, with no fault in force, and its record was not kept.

On a debug build of `f8f0675b`, which has the mends of memory, clocks and temporary files, standard seed 16 and a minute of mixed modes (seed 31) had no violation either. They drew only five faults.

**Not run:** the other eleven standard runs, and so real disks, long faults and sales beside the record; and any later build.

### Is the recorder as strict as it was?

**Not for optimistic transactions.** The record of standard seed 1 passes, and has 63 violations once the four relaxations above are undone.

| Relaxation | Violations without it | Verdict |
|---|--:|---|
| An optimistic transaction may catch PostgreSQL's own `40001`. | 40 | **Weaker.** It follows from the decision that such a transaction is REPEATABLE READ. The recorder takes the product's word for whose error it is. It is stricter for one that asks for that level. |
| A place may be taken twice. | 23 | **Weaker,** by the same decision. It excuses every optimistic taker that overlaps the second connection's work. One whose first query waits for the row repeats a number; on `de37ec2` and in the default mode it does not. The changelog warned only of a wait after the first query, and was corrected. |
| With `auto`, only the first snapshot must be current. | 0 | As strict, by reading. It applies only in the default mode, which is new. |
| An outcome may be `unknown` after an `accept-copy`. | 0, but the run had none | **Weaker,** as the amended D18 is. It cannot excuse a stored commit or a wrong answer. |

A fifth was not listed: D34 does not judge a transaction of the default mode that reads or raises a meter step by step without locking it first. Promise 2 calls for that `40001`. No doctored history tests the edge of any of the four.

### Changed tests

These were read, and not run again.

| Test | Verdict |
|---|---|
| `a_concurrent_index_waits_for_open_writers_and_stops_nobody` | **Weaker.** It saw both members wait, and now sees one waiter. Its late writer on the builder's own member has gone. By hand, that writer commits and the build fails, which is right. |
| `renaming_an_index_aborts_writers_only_if_they_name_it`, `entries_in_flight_never_reach_another_index_of_the_same_name`, `a_row_in_flight_on_which_a_replaced_function_fails_does_not_commit`, `an_open_job_turns_away_writers_of_a_type_that_it_has_locked` | As strict. They lose their table locks to reach the same assertions. `ddl::bystanders` has no replaced function; by hand, that change waits for the writer. |
| `a_holder_whose_locks_nobody_has_used_waits_out_a_fence` | As strict about the commit. It no longer demands that the holder lets go, since it now keeps its locks. |
| `a_table_is_written_on_every_member_while_its_unique_index_is_built` | As strict. It is still optimistic only. |
| `jobs::open_job` | As strict. It turns the gateway's retries off, so its callers do not test those. |
| `a_fault_excuses_a_failed_commit_while_it_lasts_and_a_lock_of_its_table_never` | Stricter. As before, `interlock verify` does not judge a schema change's own `COMMIT`. |
| `a_lock_that_came_and_went_before_a_write_does_not_fail_its_commit` | **Weaker** than the open test that it follows, whose write had to succeed. It would pass if every write got `40001`. |

### The limit of `16174067`

**Refuted: it could sell a seat twice.** Two overlapping sales both ran `UPDATE trip SET n = n`. If the table got another name or primary key between those updates, both committed, against promise 2.
That was so only in the default mode; `de37ec2` gave `40001`. PostgreSQL allows it at READ COMMITTED, but not at both levels, which the argument had claimed.
`01d88c4b` mends it. On a draft of that, none of 34 stories sold twice, with and without keys and partitions.

### Outages

| | Verdict |
|---|---|
| Replies of 30 to 80 MB on a member with 256 MB, on a draft of the mends | In 28 tries PostgreSQL did not crash, and each answer was true: `53200` stored nothing, and a commit before the failure got `08007`. |
| Such a member was away when a row of 70 MB committed. | **It restarts in a loop,** and had not fetched the database after 25 s. The others stay online. |
| A clock that was set back has caught up before the crash. | By reading, files last written meanwhile are not searched for pages past a lost WAL. |
| A statement that ignores interrupts must take its member out. | Agreed, by reading. |
| An unfinished job must keep its tables for a while. | Agreed, by reading. For how long is a choice. |
| A mark in memory replaces the reading of tables after a crash. | As safe against lost WAL, by reading a draft. Pages that another program wrote are left to the checks of files' times. |

## At 4a285c3d

The same six runs, in the default mode and with modes mixed, were repeated on the release build that has all of these mends, by one of their authors: 124 faults, 141,921 acknowledged commits, and no violation.
They include no power cut on all members. A data directory of `de37ec2` opened whole.

## The independent check at `91e54cb6`

The shared checker's standard set ran once, unchanged, on the release build of `91c32fd5`, from which `91e54cb6` differs only in documents.
It took 16 minutes in seven lanes, on 32 cores that were busy with other work (load up to 283). No run was skipped, cut short or repeated.

**It exited 1: 20 runs passed, and 8 failed.** There were 682,031 transactions, 290,700 acknowledged commits that were checked, 435 faults and 45 violations.
89 promises held. B17, D46, D47, D52, D53 and D72 are reported as broken, and D43 was not put to the test.

| Seed | Members and mode | Violations | Cause |
|---|---|---|---|
| 25 | 3, default, poison | `not recovered`, `stalled`, `broken` | **New:** a bare `accept-copy` is refused |
| 4 | 5, locking | The same | The same |
| 5 | 5, optimistic, long faults | The same | The same |
| 6 | 3, locking, real disks | The same | The same |
| 7 | 5, optimistic, real disks | The same | The same |
| 14 | 3, optimistic, old disks | The same | The same |
| 28 | 3, default, hazards | `rival failed a COMMIT`, 26 times | Open, K3: [a deferred trigger](bugs/deferred-trigger-fails-a-commit.md) |
| 110 | 3, default | `stalled`, until `vouch` | Open, K37: [one dead server after a power cut](bugs/one-dead-server-after-a-power-cut.md) |

No failure is put down to the load. K16 and K17, which used to fail every optimistic or mixed run, did not appear. Nor did K1 or K2.

### The new failure

Since `f25b1de5`, `interlock accept-copy` [acts only with `--accept-loss`](bugs/accept-copy-gave-no-warning.md). That is deliberate, and in the guide and the changelog.
But the checker gives the bare command after its fault `move_disks`, as a member's status still advises. All six records have the refusal, after which the group stayed down
until the checker gave up. D164 asks only that the command say that commits can be lost.

### What this does not show

Those six runs gave no final state, so **their 82,920 transactions and 70 faults were not checked for safety,** and their commits are not in the total.
Their logs raised no alarm. Recovery through `accept-copy` was never exercised, and only three of the six runs on five members were checked in full.

In the other 22 runs the checker found no lost commit, no wrong answer, and no members that differed.

`77a9bb44` took that option out again.

## The independent check at `416475a6`

The standard set ran once more, unchanged, beside the test suite: 28 runs, 469 faults, 734,511 transactions and 361,632 acknowledged commits. None was lost, no seat was sold twice, and members ended identical. **22 runs passed, and 6 failed.**

| Seed | Violations | Cause |
|---|---|---|
| 3 | `not recovered`, and 355 missed notifications | `dev heal` failed with ENOENT, probably in a race over its `.new` file, and left member 5 cut off. Its listener was not told. |
| 7 | `stalled` for 24 s | It followed `move_disks` and `accept-copy`. By reading, K38 and slow starts under load. |
| 4, 25 | `no outcome` | Labelled K69 |
| 28 | `rival failed a COMMIT` | Labelled K3 |
| 110 | `stalled` | Labelled K37 |

## The independent check at `70a2c04e`

The standard set ran once, unchanged, on the release build, beside the test suite. It took 14 minutes in eight lanes on 32 busy cores (load up to about 200). No run was skipped, cut short or repeated.

**It exited 1: 24 runs passed, and 4 failed.** There were 399 faults, 556,575 transactions, 261,237 acknowledged commits and 48 violations. No acknowledged commit was lost, no seat was sold twice, and members ended identical.
88 promises held. B14, B17, D18, D42, D52, D70 and D72 are reported as broken, and D12 was not put to the test. **One violation is a new bug,** and the other 47 are known issues of the README.

| Seed | Members and mode | Violations | Cause |
|---|---|---|---|
| 28 | 3, default, hazards | `writer passed a locker`, once (B14, D70) | **New, and a regression:** see below. |
| 28 | The same run | `rival failed a COMMIT`, 38 times (D72) | Known, K3: [a deferred trigger](bugs/deferred-trigger-fails-a-commit.md) was the second writer of its row. |
| 25 | 3, default, poison | `not resumed`, for 60 s (D42) | Known: [a commit that no member can apply, while one is dead](bugs/failing-commit-waits-for-a-dead-member.md). The bare majority came online, met such a commit a second later, and waited "for member 2 to try it, or for `interlock void`". |
| 25 | The same run | `no outcome`, once (B14, D18) | Known, K69: [an operator's order](bugs/order-gives-up-commits.md). A poisoned commit was voided by order. It was neither acknowledged nor stored. |
| 6 | 3, locking, real disks | `no outcome`, 6 times (B14, D18) | Known, K69. All six were in flight when every member was killed, and `accept-copy` followed. None was acknowledged or stored. |
| 110 | 3, default | `stalled`, for 60 s until `vouch` (B17, D52) | Known, K37: [one dead server after a power cut](bugs/one-dead-server-after-a-power-cut.md). |

### The new failure

A transaction began. Another, which had locked a row `FOR SHARE`, committed, and so did a rename of the table. The first then updated that row and committed. D70 promises it `40001`, "also across a rename or a change of the primary key".

It needs no fault. A script with `FOR SHARE` or `FOR UPDATE`, a rename or a new primary key, and one member or two shows it in 8 of 8 cases, twice over. There a seat that only its row's lock guards is booked twice, as it would be on PostgreSQL.
If the migration only adds a column, all 8 get `40001`. So do all 8 at `b3742c03`, with the rename or the new key.

The cause, by reading, is in `check_keying` in `locks/first_writer.rs`. A locker leaves no version of the row, and its claim is under the former key. `b3742c03` failed every writer that was older than such a change.
`60d38799` narrowed that to end a needless `40001`, and left lockers out.

**Not tried:** the same after a transaction's own rename or new key, where the condition leaves lockers out too. This check covers no mend.

## The independent check at `76738d56`

The standard set ran once, unchanged, on the release build, beside the test suite, in under 14 minutes on 32 busy cores. All 28 runs finished, and none was repeated.

**17 runs passed, and 11 failed.** There were 480 faults, 683,099 transactions, 331,463 acknowledged commits and 37 violations. None shows a lost commit, a seat sold twice or members that differ.
89 promises held. B14, B17, D18, D52, D70, D72 and D90 are reported as broken. **One violation is new,** and the other 36 match known issues of the README.

| Seed | Violations | Cause |
|---|---|---|
| 2 (locking) | `reset refused`, once (D90) | **New, and not among the known issues.** `RESET ALL` got `57P03`, "could not reach this member's PostgreSQL: Connection refused", just as the postmaster of its member, which was cut off, was killed. The error is made by `unreachable` in the gateway's `shell/backend_socket.rs`. Nobody has tried to repeat it. |
| 28 | `writer passed a locker`, once (B14, D70) | Known: a new name for a table hides a locker. The record has a rename that was acknowledged between the locker's commit and the older transaction's delete. |
| 28 | `rival failed a COMMIT`, 22 times (D72) | Known, labelled K3: a deferred trigger is the second writer of its row. |
| 3, 4, 5, 6, 9, 10, 14, 25 | `no outcome`, 12 times: 3, 1, 1, 2, 1, 1, 2 and 1 (B14, D18) | Known, labelled K69: none is stored, and an operator's order came between. That rests on the checker's label, and they were not traced one by one. Eight runs had it, against two in each of the last two checks, and why was not examined. |
| 110 | `stalled`, for 60 s (B17, D52) | Known, labelled K37: one dead server after a power cut on all. |

## The independent check at `3991205a`

The standard set ran once, unchanged, on the release build, in under 13 minutes on 32 busy cores. All 28 runs finished, and none was repeated.

**22 runs passed, and 6 failed.** There were 563 faults, 953,896 transactions, 480,732 acknowledged commits and 47 violations. None shows a lost commit, a seat sold twice or members that differ.
B14, B17, D8, D18, D28, D29, D52, D54 and D72 are reported as broken. **Eight violations, in two runs, are new,** and the other 39 match known issues of the README.

| Seed | Violations | Cause |
|---|---|---|
| 10 (locking, poison) | `hung` and `never released`, 3 times each (D28, D29, D54) | **New, and not among the known issues.** After the faults, three statements waited for 44 to 47 s. Two members logged a stall of 32.6 s: "a transaction on member 3 has fenced off what writers need". With no client left, each member still had one fence. The cause is not known, and it has not been repeated. |
| 10 | `rival failed a COMMIT`, once (D72) | **New.** At about that time a `COMMIT` was told that a schema change or a batch update of `shelf` was under way. Probably the same fence. |
| 2 (locking) | `wrong index`, once (B14, D8) | **New.** `CREATE UNIQUE INDEX CONCURRENTLY` got `57P01` as its member's flushes failed, and the index became valid all the same. It is complete and unique. D11 lets such a command leave something behind, but `differences.md` says that the index stays invalid after the loss of its member, and the README lists only a canceled build. It has not been repeated. |
| 28 | `rival failed a COMMIT`, 35 times (D72) | Known, labelled K3: a deferred trigger is the second writer of its row. |
| 6, 25 | `no outcome`, twice and once (B14, D18) | Known, labelled K69: none is stored, and an operator's order came between. That rests on the checker's label. |
| 110 | `stalled`, for 60 s (B17, D52) | Known, labelled K37: one dead server after a power cut on all. |

### Reproductions, drivers and interleavings at `4c2bde80`

These ran on an earlier release build, and do not cover the later changes to the extension, the gateway and the link.

**92 of the 97 reproductions passed, and three of the five of `day-two/`.** K3, both of K21, K22, `bench-cannot-use-tls` and `no-backup-without-a-majority` are open, and fail on the build before too. K110's passed four times of four.

`member-remove-leaves-too-few-databases-…` gives no verdict. It makes each login to a member's PostgreSQL take 60 s, and waits 30 s for that member to be `stopped`. Since `8d44d7ab`, `remove_orphans` logs in during the start,
without a time limit, before `watch_for_hang` runs. So the member stays `starting` for about 64 s, against 4 s at `b3742c03`. In a copy that waits for 100 s, the removal is refused and all three statements commit.
By reading, a login that never ends would leave the member `starting` for good.

**17 drivers and pools gave no wrong answer.** They confirmed 20,382 sales by default, 24,453 optimistic, 18,083 with locking, 5,448 crowded (25 sessions moved) and 32,697 on PostgreSQL. That was the second try.
The first exited 2: the two modules for Node.js were not installed, and its crowded run moved no session, at a load of about 200. Another crowded run moved 14, and passed.

**7,535 interleavings of 227 pairs of programs, and 156 of `schema`, had no wrong outcome, hang or error.** Seven had an outcome that a slower replay did not give again. In those shown, a slow statement was taken for a blocked one, and overlapped the next.
Two of them booked a place twice, which by reading PostgreSQL allows too: one function unlocks before its commit, and the other pair takes different locks.

## At `3972d20b`

The unchanged checker ran once on a release build: 28 runs, 561 faults, 876,860 transactions and 440,656 acknowledged commits. None was lost. Seeds 2 and 10 passed. Five runs failed. Their causes are the checker's labels, and nobody has read those records.

| Seed | Violations | Label |
|---|---|---|
| 28 | `rival failed a COMMIT`, 38 times (D72) | K3 |
| 1, 4, 25 | `no outcome`, 5, 3 and 1 times (B14, D18) | K69 |
| 110 | `stalled`, once (B17, D52) | K37 |

That build opens the data of `de37ec2` and `b3742c03`. The reproductions, drivers and interleavings were not run again.
## Lanes, the feed and recovery, at 182905ce

By someone who wrote none of this code, on debug builds and a very busy machine, with lanes on. The builds were `b15335a9`, `182905ce` and drafts of the default mode's lane between them.

### What failed

| Finding | Now |
|---|---|
| **A seat could be sold twice** in the default mode's lane. Between two overlapping writers of a row, its table or schema was renamed, its key was retyped, or the enum label in its key was renamed. Both committed. With the label, the second had even read the seat as free. | Mended by `2db9fef7`. On a build of that change, all five stories gave `40001` at the update. |
| **`move-in` reported success with wrong data,** in two ways. An `ENABLE ALWAYS` trigger fired again, and doubled its rows. An update that sent only an identity column was dropped. | Mended by `3af43d4e`: both now end in an error. Checked again. |
| **A subscriber stopped for good** when two rows swapped their ranges under a computed exclusion constraint. | Mended by `a4614cd8`. Checked again. |
| [A false deadlock](bugs/fallback-deadlocks-with-a-bulk-insert.md) when a transaction leaves its lane. | Open. |
| `interlock verify` **failed** at `b15335a9`, with seed 101 and 13,141 commits. A schema change got a false `40P01`. | It fits the race that `0474710f` narrows. We did not show that it was that one. |
| At `f70e164d`, `REINDEX TABLE CONCURRENTLY` under the default mode's load got `40P01` in 3 of 106 tries with lanes, and in 4 of 185 without. Some took 8 to 14 s, and in two such runs all commits paused for 2 and 2.5 s. | Old: the build from before this work had 6 in 129, and slow ones too, but no such pause. The cause is not known, and no test forces it. |

No random run showed any of the first four. Each came from reading the code, or from a story that was written for one doubt.

### What held

| Check | Result |
|---|---|
| 122 stories, in the default and the optimistic mode, on a group with lanes and one without. The metrics said which statements a lane had run. | Only the findings above, and the small differences below. |
| Row security, `SET ROLE` and six changes of rights, for three roles in optimistic lanes | Each change counted at the next statement, and no role saw another's rows. |
| Eight runs of 48 clients whose transactions fit a lane, with money, seats, parents, unique names and a hot row. Between them they had schema changes, cancels, ended lanes and killed members. Six also rebuilt the tables from the feed. | 160,962 acknowledged commits, and no violation. Two more runs ended in faults of the script, one of them after a false alarm of its own. |
| Among those: a donor that stepped aside while the leader was killed, and two reboots of all members with 1.3 GB each | The donor went back to work, and commits paused for 0.3 s. Each start searched in the background. No WAL was really lost. |
| Among those: a rolling upgrade with a step back, the finalizing and a wiped member, under a plain subscriber | The subscriber had the group's counts and balances. Restores to a position before the finalizing and one after it were exact, and so was the second once ejected. An ejected backup ran too. |
| Two runs of the recorder, on three members with modes mixed | 23 faults and 18,842 acknowledged commits, and no violation. |
| A commit that nobody could apply, while a member had long been cut off | It was voided. That member stopped, came back and agreed. |
| 27 kinds of table and change, fed to a plain subscriber | The stop above. In two, a row that an update brought into a row filter lost its unchanged TOASTed value. PostgreSQL leaves that out too. |
| 900 random statements that lock or skip rows, against PostgreSQL, at `b15335a9` | Nine differed. In the eight that we read, the results were equal, and a row that the statement had already updated was also locked `FOR UPDATE`. |

**The recorder says little about lanes.** Only 7,232 statements of its 36,221 transactions ran in one. By reading, most group tests enter none either, since they send each text once and without parameters.

**Small differences with lanes.**

- Optimistic rivals on one member meet at `COMMIT`, as those on two members do. So `SKIP LOCKED` does not skip a row that one has written.
- A loser's DETAIL could say "an object" in place of its table. Its author has mended that.
- A deferred foreign key can be reported from its other side.
- An update of a table that refers to itself succeeded, with a consistent result, where a backend gives `23503`.
- A session that has used `SET ROLE` goes on after that right is revoked, as on PostgreSQL, until it needs a backend.

**The lock lease,** by reading. A write set still names its registration, and a barrier still asks a majority, so neither goes by a clock. The manual's assumption is the one that the code makes.
Its "no commit" means one that writes. A transaction that only locks has no verdict. No test or simulation that we saw runs clocks at different rates.

### Changed tests

The changes from `b3742c03` to `b15335a9` were read, and not run again. Two open tests went with their bugs, and each has an ordinary successor.

| Test | Verdict |
|---|---|
| `what_cannot_be_replicated_is_refused` | Five statements fewer, since publications and `UNLOGGED` are now accepted. |
| `a_member_that_lacks_a_file_names_it_and_resumes_once_it_is_there` | **A little weaker.** It no longer asks for `$libdir/` in the complaint. |
| `a_function_that_needs_another_path_computes_no_key`, `a_client_does_not_get_keys_that_were_read_under_another_clients_path`, `a_build_for_another_owner_does_not_guess_at_that_owners_schema` | **Weaker from PostgreSQL 17 on.** Any of three errors for an unknown name passes, so a misspelled statement would too. As strict on 15. |
| `a_function_that_is_called_at_the_commit_changes_nothing` | **Weaker from 16 on.** It no longer tries to leave read-only mode, and does not assert that PostgreSQL refuses that. |
| `protocol_fuzz` | **Weaker on 18,** where it avoids a Sync straight after a Query within a pipeline. A fixed case stands in. |
| Five races in `ddl` that now lose their table locks | As strict about the certifier. The waiting that replaces the race is tested in `ddl::commits`. |
| Three in `schema_races` whose writer now commits, and `a_very_large_load_that_reads_commits_only_once_no_other_writer_is_in_its_rows` | As strict. They expect the new answer, and check what is stored. |

## The changes since `00249686`

By someone who wrote none of them, on debug builds from `e8f11809` on.

| Finding | Now |
|---|---|
| **`ENABLE TRIGGER ALL` on a partitioned table left a partition's foreign key off,** and an orphan was stored. PostgreSQL gives `23503`. | Mended. |
| A role without `CONNECT` on the group's database could take the application's advisory locks from `postgres`. | Mended. |
| In `postgres`, `pg_replication_slots` was empty while the group had a slot, and `pg_current_wal_lsn()` was the member's own. | Both are refused there. |
| **With lanes, `ALTER SEQUENCE` failed `COMMIT`s of the default mode,** with no fault: 84 of 2,648, and none of 2,859 without lanes. Nothing locks the sequence while a statement waits for its value or falls back. Nothing wrong is stored. | Mended by `6c7f2880`, which we wrote ourselves. None of 8,046 then failed. |
| A holder that leaves its lane, and then updates an indexed column, still [deadlocks with a bulk insert](bugs/fallback-deadlocks-with-a-bulk-insert.md). | Not mended. |
| `cron.unschedule()` takes no row lock, so a rival fails its `COMMIT` with `40001`. The members agreed afterwards. | [Mended later](bugs/unschedule-takes-no-lock.md). |

The recorder showed the sequence's bug once, and passed that run, since it only counts such a `COMMIT` while a member is down. We read that line, and then provoked it without a fault.

| What held | |
|---|---|
| 154 stories of the default mode, with lanes and without | Beyond the deadlock, only the small differences above. |
| A minute of 48 clients that fit a lane, with schema changes, cancels and a feed | 22,000 commits, 33,465 statements in lanes, and no violation. |
| About 60 statements in `postgres` and `template1`, by three roles | None stored anything on one member alone, or gained a right. |
| 13 logins against rules for addresses, some with forged PROXY headers, and 80 straight after a `GRANT` or `REVOKE` on another member | Each was decided rightly. |
| Three firings of four pg_cron jobs. The scheduler was frozen just before one, and cut off before another. | Each ran once, with its role's rights. |
| Changes of 70 to 60,000 rows that exchange their keys, for the appliers' new search | The members were identical. |
| Five trial runs of the recorder | No violation. |

The gateway's flags that became states were only read, and we saw no change of behaviour.

### Changed tests

These were read up to `c182d4fe`, and not run again.

| Test | Verdict |
|---|---|
| The four in `faults::limits` | As strict as the open tests that they were. Two also require that sales go on or resume. They now assert the waiting that used to count as a bug. |
| `a_member_with_a_full_disk_…` | As strict. `53100` passes only on that member, and counts as not committed. |
| `a_composite_value_in_flight_…` | The same assertions. Its `COMMIT` no longer races the applier, which it did only by chance. |
| `a_concurrent_build_that_crashes_…` | As strict. By hand, the log has one such line for each crash. |
| `a_weak_lock_by_name_…` | The same assertions, after a wait that by chance used to be missing. |
| `an_index_that_looks_names_up_…` | **A little weaker.** It repeats a `REINDEX` after `22012`. A lane that kept its `xmin` also caused that error, and `65e32c84` mended it. This test would no longer notice. |
| `sessions_that_sit_on_backends_…` | As strict, but with lanes off. |
| `faults::crash_starts` | As strict. Its large databases now set `disk_keeps_flushed_writes`, and a new test has the default. |
| `what_cannot_be_replicated_is_refused`, `a_change_to_a_role_counts_…`, `a_scheduler_whose_jobs_would_never_run_is_refused` | They follow three refusals that were lifted. Each feature has its own tests. |
| `a_lock_that_came_and_went_…`, `a_change_that_passes_the_holder_…`, `members_serve_every_series_…`, `documents::layers`, and the successors of two open tests | Stricter. |
| The new `loads_that_extend_one_table_…` | It passes if it never sees a waiter. |

`fuzz --compare` left out more transactions than its README said. That now states the rule.

## The final check

On the release build of `34ef4150`, with ten cores of one machine, by someone who wrote none of that commit. Each run was made once.

**Nine runs of the recorder had 207 faults, 263,603 transactions and 154,078 acknowledged commits. Eight passed, and seed 26 failed.** None lost a commit or sold a seat twice.
`interlock verify` passed in all five modes, with three members, seeds 301 to 305, and 96,229 commits.

| Seed | Mode | Also | Faults | Commits | Statements in lanes | Commits in the feed |
|---|---|---|--:|--:|--:|--:|
| 41 | Default | Five members, an upgrade | 31 | 19,567 | 9,991 | 20,804 |
| 42 | Mixed | An upgrade, real disks | 29 | 14,120 | 9,394 | 15,151 |
| 43 | Optimistic | An upgrade, real disks | 33 | 14,804 | 14,309 | 16,003 |
| 44 | Locking, which has no lanes | An upgrade, real disks | 32 | 22,285 | 0 | 23,383 |
| 45 | Mixed | Real disks, mostly power cuts | 34 | 15,550 | 13,288 | 16,429 |
| 46 | Mixed | Long faults, for backlogs | 6 | 19,762 | 14,248 | 20,935 |
| 47 | Default | Commits that nobody can apply | 8 | 7,002 | 6,412 | 7,442 |
| 48 | Default | | 0 | 13,801 | 12,983 | 14,449 |
| 26 | Default | Commits that nobody can apply, and only the old clients | 34 | 27,187 | 11,880 | No feed |

The recorder gained three things.

- **48 clients whose transactions fit a lane** work on the other clients' rows, so every old check applies. The table has the members' own counts. There were 33,571 fallbacks.
- **A consumer of the feed** moves between members, and starts from the end of its last commit. Each commit must come once, whole, and in an order that agrees with the clock.
  Replaying them must give ten of the final tables. Six lies were planted in a good record, and each was noticed.
- **An upgrade** from the build before these changes takes its steps among the faults. There were 17 steps forward and three back. Both builds write format 8, so nothing was finalized.

Real disks are file systems on loop devices, which lose what was not flushed. They had 26 power cuts on one member, and eight on all members that no other fault was handling.

| What failed | Cause |
|---|---|
| **Seed 26, against B14 and D18.** `interlock.outcome` said `unknown`, 2.1 s after the transaction began. | The recorder's check is stricter than the promise. Its operator had just run `void --accept-loss` on that very commit, and D18 allows `unknown` after a void on an order. The client had got `58000`, and nothing was stored. |
| In seed 42 a `COMMIT` got `40001` from a rival, though it held that table in `ACCESS EXCLUSIVE` mode. | Two of three members were failing, so the recorder only counts it. We did not trace it. Nine more failed under faults for lost locks. |

**Not checked here:** any later commit, separate machines, the customer's rate, PostgreSQL 16 to 18, and the recorder's 17 standard runs.
