# Turns when the first statement names no row, and two causes that are left

All figures are transactions a second (p99 in ms), from alternating runs of 3 to 5 s. Three members and 24 pgbench clients shared four cores with other work, and equal runs differed by up to a half.
The build had no link-time optimization, and changed between some pairs. PostgreSQL was not run beside it.

## The problem

Each transaction reads one row, locks two of six others, and updates them. No cue tells which two. So only losers took turns, newcomers went straight to the rows, and each commit cost 1.2 visible retries.

## Options

| Option | REPEATABLE READ | Optimistic | Retries for each commit |
|---|---|---|---|
| As before | 226 (416), 189 (493), 188 (442), 184 (551), 192 (541) | 289 (403), 249 (475), 227 (461) | 1.1 to 1.3 |
| **All of that shape take one turn** | 164 (253), 162 (555), 156 (514), 134 (403), 196 (180) | 209 (192), 214 (159), 188 (175) | 0 to 0.3 |
| A loser takes only its place, and no turn | 290 (399), 243 (507), 198 (724), 292 (421) | 220 (521), 270 (471) | 1.1 to 1.2 |

It is a real trade-off. We chose the second, because the customer asks for no storm of retries. **It costs a sixth of the rate.** Once it is in force nobody loses, and the p99 is a third to three fifths of what it was.
The three runs with a long tail are those with 0.2 to 0.3 retries. We take it that they include the time to notice, which is about twenty commits on each member.
The third is one line in `Client::contend`: advise as for `Retry::No` once `Starvation::has_begun`. Failing outdated waiters together was not built.

**We first turned it on by clashes alone.** At READ COMMITTED that took the rate from 367 to 167, since a `SELECT ... FOR` that has waited there goes on without a loss. So clients must also have been told of losses.
That workload then gave 328 and 256, against 348 and 312.

Workloads that seldom clash should not notice. In one run each, `quota` gave 804 against 869, and at REPEATABLE READ 431 against 592. `accounts` gave 598 against 534. That is within the noise, and proves little.
A member with no hot row does none of this.

## A batch still closes whole tables

One transaction in 500 updates 200 busy rows and then 2,000 quiet ones. We guessed that the harm lay in keeping the first table closed through the second statement. So we reopened it
once the batch had got past the statement at which it used to lose, by when its rows are locked. The commit "Reopen the tables of a batch once it has locked its rows" has that, and the next one reverts it.

| READ COMMITTED | Closed until the commit | Reopened |
|---|---|---|
| With a round trip for each row's lock | 890 (996), 1,049 (526) | 851 (617), 1,161 (554) |
| With rows locked in batches | 2,230 (110), 1,916 (133), 1,675 (185) | 1,940 (147), 1,984 (119), 1,831 (148) |

It gained nothing. Most of the tail went with the round trips. Fencing first the rows that a batch has written so far was not built.

## Each small statement

We profiled backends that ran ten look-ups by key in each transaction. PostgreSQL had 41% of the samples, the kernel 19%, and our extension 31%, which a build with link-time optimization should lower.
No check stands out. Reading the backend's own state (`pg::backend`) had 6.5%, and pgrx's guards around calls 4.6%. The checks that could be made once for each transaction
(`named_tables`, `own_locks`, `fresh_plans`, `renames`, `snapshots`) had 1.8% in their own code. Each of them mends a wrong answer, so we left them as they are.
