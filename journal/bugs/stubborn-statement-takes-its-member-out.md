# A statement that ignores interrupts takes its member out of service

**State:** open

**Scripts:** none. It is what remains of [stubborn-backends-stop-all-sales](stubborn-backends-stop-all-sales.md).

**How it showed.** A backend held a row, and did not look for interrupts, as in a long JSON parse or a PL/Python function that waits. A commit from another member needed that row. The member refused its clients until the statement ended. The others went on.

**Cause.** Commits are applied in order. Only a backend itself can roll back, and killing it restarts all of PostgreSQL.

**Tried.** A backend that *sleeps* in an applier's way is now treated as [a hang](hung-applier-is-never-ended.md), so its member is back after about 20 s
(`faults::supervision::a_member_gets_rid_of_a_backend_that_hangs_in_the_way_of_a_commit`). One that computes was waited for without end. It now gets eight times as long, which is two minutes
(`a_member_gets_rid_of_a_backend_that_computes_for_ever_in_the_way_of_a_commit`), or 10 s if it holds up all members. Either way the member is out meanwhile.

**Why the rest stays.** The row's version names the holder's transaction, so no other can update it until that one ends, and no later commit may be shown before this one. Ending a backend from
a signal handler leaves shared memory in any state, and restarting PostgreSQL at once costs every client of that member more than a short wait does.

**The argument, in full.** To serve, the member must show the commit that needs the row (promise 4), and so must write a new version of it. There are four ways, short of changing PostgreSQL.

1. *The holder rolls back.* Only its own code can do that, and by assumption that does not run.
2. *It is killed.* The postmaster then restarts all, and the member is out for its crash recovery. That is what happens in the end.
3. *Its transaction is marked as aborted from outside,* in `pg_xact` or by hint bits. But it goes on running. If it stands between a row and its index entry, as in a slow index expression, pruning frees the row, and the entry that it then
   adds points at whatever takes that place. That database would answer wrongly, and still count towards promise 1's majority. Nor does this free a table lock or a buffer pin.
4. *Only its claim on the old version is cleared.* Its new version then stays in the unique indexes, where the applier waits for it again.

A standby of PostgreSQL's waits for such a backend too, and without end. Sales go on through every other member, even if those are a minority.

**Test.** `open::hangs::a_member_serves_although_a_statement_that_ignores_interrupts_holds_a_row`, which is expected to fail.

**Independent attack.** By reading, only a backend in the way of a commit is counted, and not a reader that a job's trial waits for. The count starts again if the applier has not looked for half a second, so a starved member may take longer.
The new test passed 22 times, ten of them with 25 tests on two busy cores.

## What to avoid

Do slow work in C or in an untrusted language before a transaction writes, or in a transaction of its own. Give clients the addresses of all members.

## Bugs of the same cause

These come of the one order of applying too, and share this test. None has a fix.

- Its bystanders get `25006` if they send a statement while the member is aside, or [have waited for 10 s](bystanders-give-up-too-soon.md) (K41). Those that hold or await row locks lose them when it steps aside, since others may want those.
- A role can stall all writes for as long as its session lasts (K31). That has its own test too, `open::hangs::a_role_that_uses_one_table_holds_up_no_sale_from_another`.
- An applier that computes without end is never ended (K57). It cannot be told from a long commit, and would do the same after a restart.
