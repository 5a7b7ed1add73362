# Sequences

**The problem.** No committed value may be drawn twice, through crashes, old disks and copied
directories, and a dump must show the user's own definition.

| Option | Verdict |
|---|---|
| A stride for each member | Rejected on paper. It changes `INCREMENT` in dumps, counts 1, 10, 19, and still needs repair after a crash, which loses unflushed draws. |
| Let PostgreSQL draw, and certify the range at commit | Rejected on paper. Two members inserting at once would always conflict. |
| Lease ranges through the log, and keep them in shared memory only | Built. A lease that is on no disk cannot come back from one. |

A fixed lease is either slow or leaves large gaps, so leases start at one value and follow demand.

**Getting in.** There is no hook in `nextval`. A planner hook alone would miss `COPY` and inlined
functions, so the catalog entries point at our code. Identity columns call no function at all, and
needed both a planner hook and our own way into `COPY`.

**Measured.** Five members, 200 pgbench clients, single-row inserts, alternating runs of 4 s on a busy
machine: 34,500 and 37,200 a second with keys from the client, 36,400 and 38,700 with `bigserial`. The
279,750 rows used values up to 287,810, so 3% were skipped. An earlier pair, on a busier machine, went the other
way: 16,300 and 19,600 against 11,200 and 18,300. The cost is below what these runs can resolve.

**Bugs.** A lease whose verdict was lost raised `08007` in the middle of a transaction that had
certainly not committed; `interlock verify` caught it. Fencing a sequence before locking it stalled
`DROP TABLE` (see [schema.md](schema.md)).

## Reserving a range

`LOCK TABLE; SELECT setval(s, nextval(s) + 9)` repeated 148 of 850 numbers. `nextval` answered from this member's lease, which lay below
what others had drawn, so `setval` moved the sequence backward. Under a table lock, the first `nextval` now takes a new lease unless it
has the newest. Doing so under advisory locks would cost a commit for nearly every sale that takes one. There `setval` notices instead,
drops the lease and gives `40001`, and the retry draws a new one.

## One counter

All of the above describes the leases, which are gone.

**The problem.** Ids went backwards. A ledger took a row lock, read the entry with the highest id and inserted the next: 150 top-ups left a balance of 62, with no fault and no error.
And each use of `setval` needed a guess at what its client meant. Over twenty entries in `bugs/` are such guesses, and four stayed open. One has a proof that
[no rule at the `setval` can work](bugs/range-reserved-through-two-connections.md). The two earlier attempts to order draws failed because members raced for leases through the log.

**Built.** One counter in the lock manager's memory, under a logged ceiling. `crates/extension/src/sequences/README.md` has the argument.

| Question | Options | Why |
|---|---|---|
| Where is the ceiling? | A table in the ledger, or **the sequence's page** | Dumps and backups need the page anyway. With it, the checkpoint does not change, and an old lease is just a ceiling, so there is nothing to migrate. |
| What ends a counter? | Messages from whoever sets or alters it, or **a claim in the certifier** | The claim is in the log, so a manager cannot miss it, and two managers are safe without a word between them. |
| What names a sequence? | A new id that every member stores, or **its committed name** | Stored sequences have no id, and OIDs differ between members. A renamer looks up the name without its own changes, so the counter never sees the rename until it commits. |
| Who raises the ceiling? | A backend that the manager picks, or **the manager** | A slow member's backend would hold up everybody's draws. |
| How is the term confirmed? | A read index for each draw, or **the statement's barrier**, with a read index if there was none | See the figures. A request names the position that it has seen, which a deposed manager cannot reach without learning the truth. |
| Whose lease is `CACHE n`? | The session's, or **the member's** | A session's state travels through the gateway, which puts back an older copy for a rerun. A lease there could come back. |
| Does `setval` under a table lock act at once, as on PostgreSQL? | **Forward at once, back only with the commit** | Otherwise a backup can hold a sequence that was set back for rows which are still there. |

**What a draw costs.** Three members and their clients on four cores of a machine whose load was over 100, so go by the CPU time, which is that of all members and their PostgreSQLs.
48 pgbench clients each insert one row per transaction. Old is de37ec2. Three alternating runs of 3 s, in microseconds per sale:

| | Key from the client | `bigserial` | `CACHE 1000` | The draw |
|---|---|---|---|---|
| Old, `auto` | 273, 330, 304 | 335, 382, 414 | | 52 to 110 |
| Old, `synchronized` | 403, 435, 430 | 469, 491, 512 | | 56 to 82 |
| New, optimistic | 403, 404, 432 | 621, 648, 613 | 458, 490, 482 | 181 to 244 |
| New, optimistic and `auto` | 281, 303, 322 | 555, 674, 706 | 361, 398, 427 | 274 to 384 |
| New, default | 633, 792, 787 | 737, 810, 898 | 680, 788, 805 | 18 to 111 |

- The plan's estimate was 5 to 8% of a sale. For this smallest of sales it is about 150 µs more than before, or 30%, and throughput fell from 5,007–5,573 to 3,756–4,496 a second. A lone client on a follower waits 0.2 to 0.6 ms longer for each draw.
- The barrier saves about 130 µs of that, which is the difference between the two optimistic rows. So `auto` gains nothing for a sale that draws.
- `CACHE` gives the old cost back, and the old disorder.
- In the default mode a drawn key needs no lock, which pays for most of the draw.
- With 300 clients that only draw, a draw cost 158 to 210 µs over `SELECT 1`, and 49 to 66 µs before. The replicators' threads ran 0.84 times for each draw, where a draw by itself needs three turns,
  and took 27 µs. The consensus threads took 19 µs more. Most of the rest is the backend's sleep.
- **Not measured:** 30,000 sales a second. **Not tried:** holding a member's draws back while a note is unanswered, which would share more and add up to a round trip; sending the draw with the statement's barrier.

**What a bulk load costs.** 500,000 rows through a follower, in CPU seconds, without a sequence and with one:

| | Old | New |
|---|---|---|
| `INSERT ... SELECT` | 2.65, 2.00, 2.46 and 3.36, 2.58, 3.24 | 3.38, 2.93, 2.27 and 4.23, 3.36, 2.72 |
| `COPY` | 1.81, 1.53, 1.77 and 3.05, 2.73, 3.13 | 2.17, 1.69, 1.58 and 4.12, 3.34, 3.16 |

So the sequence adds 0.4 to 0.9 s to the first, as before, and 1.6 to 2.0 s to the second, where it was 1.2 to 1.4. An earlier series, with no such baseline and a table with a sequence only, had the new build at 3.7 to 4.5 s and the old at 2.9 to 3.4.

**Wrong guesses, and what they led to.**

- *A gap at a rename does no harm.* Two tests said otherwise, and PostgreSQL leaves none. A schema change now has the ceiling lowered to the last value first. That also lets `MAXVALUE` be set just above it.
  Lowering it whenever a sequence is idle was rejected on paper: the log would move with no client at work.
- *A ceiling can be raised in the background.* By reasoning, that raise could land between a lone client's last draw and its `ALTER SEQUENCE`, and roll it back. So the draw that causes a raise waits for it, and others pass it.
- *With one counter `setval` needs no guard at all.* PostgreSQL's writers lock their rows, so a client may use a row to keep sales out while it sets a sequence back. Optimistic and whole transactions take no such lock.
  Two rules are left for that, and neither guesses at the value's meaning. The second was found only after the first had landed.
- *A transaction is run again only before its `setval`.* Whole transactions came later, and learned of the `setval` only once it was logged. Their rerun then set the sequence twice. They are now told first.
- *A transaction that has drawn may give up at any fence.* The fence can be its own, which a savepoint's rollback lifts through the log: 14 of 90 such draws got `40001` with no rival. It now keeps asking.
- *A cancel can wait until the `setval` is applied.* An applier that needs one of the transaction's rows rolls it back by a cancel, so each would wait for the other. It waits only for the verdict.
- *A batch can last as long as its statement.* A loop that takes a lock for each row would then have the ledger's bug again. A request for a lock ends it.

**Checked.** `simulation draws` passed 700 seeds with 1.4 million draws, and catches each of its three planted bugs within five seeds.

**Left.**

- `last_value` is ahead of the last value while a sequence is busy, and after a burst.
- A transaction that renames a sequence pays a commit for each of its first few draws.
- Draws from a sequence that the transaction has altered are undone by its rollback, as on PostgreSQL.
