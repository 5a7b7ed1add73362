# Journal

Why things are as they are: each problem, the options, what was measured, and what we got wrong. An
entry's figures are those of the day it was written. [docs/](../docs) describes the system as it is now.

## The design as a whole

- [architecture](architecture.md): stock PostgreSQL behind a gateway, and why only the applier commits.
- [lock-modes](lock-modes.md): a lock's mode as an object, a strength and a purpose, and how we know that no conflict changed.
- [lifetimes](lifetimes.md): the extension's state by how long it lasts, and what outlives a client.
- [right-by-default](right-by-default.md): READ COMMITTED for real, and why the first writer still wins.
- [read-committed-rule](read-committed-rule.md): why one snapshot broke programs for READ COMMITTED, and the claims and errors that mend them.
- [no-rival-fails-a-commit](no-rival-fails-a-commit.md): locks in batches behind a bulk statement, and the two cases that remain.
- [what-errors-promise](what-errors-promise.md): `53000`, a failed COMMIT and `interlock.outcome()` each said something untrue.
- [layers](layers.md): untangling the extension's imports, and turning a conversation's flags into states.
- [manual](manual.md): what the manual keeps, where the rest went, and the tests that keep it true.

## Open bugs and loose ends

- [bugs/](bugs/README.md): an index of the open bugs, and a file for each bug that was mended or is open.
- [open-without-a-test](open-without-a-test.md): open bugs that no test shows yet, with their scripts and causes.
- [smaller-defects](smaller-defects.md): lesser defects, slowness and suspicions at release 0.2.0, with their measurements.
- [observed-defects](observed-defects.md): an earlier list of the same kind, and what was fuzzed.
- [suspicions](suspicions.md): what was seen once or only read, and what came of trying it.
- [leads-from-the-fixes](leads-from-the-fixes.md): what to try next.
- [set-aside-work](set-aside-work.md): features that were built and did not land, and the fixes that came from them.
- [operating-left-undone](operating-left-undone.md): what waits for a new format, and what was built without one.

## Consensus and the log

- [consensus](consensus.md): what we take from raft-rs, how a suspect is cleared, and how rounds are paced.
- [slow-elections](slow-elections.md): timeouts that stretch on evidence, so that elections complete at any delay.
- [witness](witness.md): how a member that restarts shows that its disk is current, and a full disk at the start.
- [group-size](group-size.md): a group that is short of its size does not resume by itself, and what a model said of the first rule.
- [barrier](barrier.md): a read index in one round trip, whom to ask for it, and no rest between barriers.
- [log-store](log-store.md): cheap flushes, and telling a torn write from corruption.
- [log-retention](log-retention.md): a default that follows the room on the disk.
- [compressing-the-log](compressing-the-log.md): what LZ4 would gain, and why it is left out.
- [flow-control](flow-control.md): pacing by window or by rate, and who counts as lagging.
- [replicas](replicas.md): members that the group never waits for, and what that costs their readers.
- [standby-site](standby-site.md): a switch without a pause of its own, and a take-over that only an operator orders.

## Certifying and applying

- [capture](capture.md): noting where rows were written, and knowing that none was missed.
- [claims](claims.md): a seat sold twice, locks and equalities that claims missed, and conflicts by overlap.
- [certifier-history](certifier-history.md): a bounded history, in generations of hash tables.
- [serializable](serializable.md): certifying reads, and why only SERIALIZABLE writers pay for it.
- [large-transactions](large-transactions.md): millions of claims, and snapshots older than the certifier's history.
- [apply](apply.md): writing straight to the heap, and what that costs.
- [slow-to-apply](slow-to-apply.md): doing slow work before it takes its position: a lane's reads, jobs by cost, and GIN's pending lists.
- [backlogs](backlogs.md): prefetching, more appliers and what failed, so that a member catches up on cold data.
- [busy-rows](busy-rows.md): finding a row past the versions that an old snapshot keeps, and what did not help with data larger than memory.
- [failing-appliers](failing-appliers.md): statements that PostgreSQL accepts and that stopped every applier.
- [holding-up-appliers](holding-up-appliers.md): what one role can make an applier wait for, how we tried to prevent that, and why we stopped.
- [voiding](voiding.md): the last resort for a commit that no member can apply, and when it needs an operator.

## Locks

- [lock-manager](lock-manager.md): one table of locks in a member's memory, and what the log must know of it.
- [lock-modes](lock-modes.md): a lock's mode as an object, a strength and a purpose, and how we know that no conflict changed.
- [row-locks](row-locks.md): locking rows across members, and READ COMMITTED for programs that never retry.
- [yielding](yielding.md): how writers without locks give way to holders, which transactions need no locks, and why nobody starves.
- [equal-rows](equal-rows.md): counting the equal rows of a table without a key, so that `SKIP LOCKED` hands them out one by one.
- [lock-batches](lock-batches.md): one request for a statement's rows, and for the first free rows of `SKIP LOCKED`.
- [lock-batches-rebuilt](lock-batches-rebuilt.md): those batches after the merge, and places for a batch that is run again.
- [skip-locked-search](skip-locked-search.md): one request for the free rows of `SKIP LOCKED`.
- [lock-leases](lock-leases.md): sparing a holder's statements the check of its locks.
- [lock-queues](lock-queues.md): an applier behind a queue of clients, and members that took turns at lagging.
- [table-locks](table-locks.md): migrations that lost sales, and moving a snapshot forward.
- [table-locks-on-every-member](table-locks-on-every-member.md): PostgreSQL's own strong locks on every member, in place of weak ones in the group.
- [locks-before-fences](locks-before-fences.md): whatever takes a whole table locks it first, so that it fails nobody's `COMMIT`.

## Schema changes

- [schema](schema.md): replicating schema changes without stopping a member.
- [jobs](jobs.md): every member tries a schema change beside the sales, and votes, before it commits.
- [pacing-jobs](pacing-jobs.md): how long work yields to sales, and how long a member that never votes is waited for.
- [schema-locks](schema-locks.md): stopping only whom PostgreSQL's locks would stop, and passing locks to a job's worker.
- [locks-for-schema-claims](locks-for-schema-claims.md): the claims on names, on the epoch and on what a migration reads fail no `COMMIT`.
- [claims-on-objects](claims-on-objects.md): letting unrelated schema changes run side by side, without letting members differ.
- [online-changes](online-changes.md): unique indexes, drops, detaches and reindexing beside the sales on the same table.
- [newer-tables](newer-tables.md): when a transaction may use a table that its snapshot does not know.
- [user-code](user-code.md): a sandbox and a digest instead of guessing what a user's function will do.
- [keys-and-names](keys-and-names.md): one search path for every function that computes a key, and no `reg*` in a unique one.

## Sessions and SQL

- [sessions](sessions.md): settings, temporary tables, `NOTIFY` and advisory locks on pooled backends.
- [session-state](session-state.md): what a rerun and a change of backend must restore, and bind parameters in the fuzzer.
- [session-identity](session-identity.md): keeping a session with its role, and ending sessions that have no backend.
- [gateway-statements](gateway-statements.md): prepared statements across pooled backends.
- [commits-in-place](commits-in-place.md): procedures that commit, and temporary tables that survive a rollback.
- [nested-statements](nested-statements.md): a double sale, and other wrong answers, from statements that run within statements.
- [long-reruns](long-reruns.md): telling long work from a long wait, before running a transaction again.
- [sequences](sequences.md): one counter for each sequence, and the leases that came before it.
- [local-ids](local-ids.md): one pid for each client in the group, and which uses of `xmin`, `ctid` and transaction ids are refused.
- [maintenance-databases](maintenance-databases.md): `postgres` and `template1` without a new format, and `DISABLE TRIGGER ALL`.
- [pg-cron](pg-cron.md): running each firing of a job once in the group.

## Pools and overload

- [gateway-pools](gateway-pools.md): how many backends, and who waits.
- [fair-pool](fair-pool.md): one role cannot take the backends, the queue or the memory of the others.
- [overload](overload.md): who is served when not all can be, and when the others are told.
- [surge](surge.md): crowds, long queues, kiosks that think and a slow leader cost nobody else a sale.
- [few-under-way](few-under-way.md): fewer transactions at once sell more, but only for some clients.
- [login-bursts](login-bursts.md): why a thousand logins at once time out together, and how they now take turns.
- [spreading-clients](spreading-clients.md): evening out the load after a fault, without harming clients that know one host.
- [frozen-loop](frozen-loop.md): a failed `COPY` that froze an event loop, quanta of work, and the watchdog.

## Hot rows

- [hot-rows](hot-rows.md): turns and convoys for a row that everyone wants, and forwarding, which lost.
- [locking-convoys](locking-convoys.md): convoys in the modes that take locks. Followers owe theirs until the hand-off.
- [convoys-by-unique-keys](convoys-by-unique-keys.md): what a convoy must check when it finds a row by a unique value.
- [turns-at-bind](turns-at-bind.md): why preparing a statement must not wait for a turn.
- [turns-for-a-shape](turns-for-a-shape.md): turns for transactions whose rows cannot be told; what did not help batches, and where a small statement's time goes.
- [reserving-a-batchs-rows](reserving-a-batchs-rows.md): how a batch gets through busy rows without closing their table.
- [relays](relays.md): a hot row's turn passes on at `COMMIT`, and its holders commit as one convoy. An attack broke it, so it was deleted.

## Shared lanes

- [lane](lane.md): one backend that runs many clients' simple statements, and buffers their writes.
- [lane-executor](lane-executor.md): running PostgreSQL's whole executor in a lane, and falling back without running anything again.
- [lane-in-the-gateway](lane-in-the-gateway.md): how a conversation uses a shared lane, and falls back from it.
- [lane-locks](lane-locks.md): READ COMMITTED and row locks for transactions that have no backend.
- [first-lane](first-lane.md): where the first shared lane is kept, what it gained, and why it was left out at first.

## Making a sale cheaper

- [speed](speed.md): where a sale's time goes, what paid and what did not.
- [where-the-time-goes](where-the-time-goes.md): a sale by phase, member and thread, beside the limit of the hardware.
- [short-path](short-path.md): no round trip after a commit, statements that run beside their barriers, and where a sale's time goes.
- [fewer-wake-ups](fewer-wake-ups.md): the allocator, shorter ways for locks and barriers, and why the serial stages are not the limit.
- [cache-misses](cache-misses.md): prefetching, reusing recent blocks, and no pruning in lanes.
- [gateway-cost](gateway-cost.md): what a sale costs in the gateway and the lane, the floor of that, and what did not lower it.
- [cost-of-a-small-statement](cost-of-a-small-statement.md): the gateway's hop and the barriers, and their floor.
- [kept-executors](kept-executors.md): not building a prepared statement's executor for every run.
- [quiet-members](quiet-members.md): where the time goes at 200 sales a second.
- [pinning](pinning.md): pinned loops and real-time priority by default, and the workload that pinning hurt.
- [memory](memory.md): why a member grew although what it held did not.
- [memory-and-the-tail](memory-and-the-tail.md): huge pages for code, and two causes of slow seconds.
- [profile-guided-builds](profile-guided-builds.md): why release builds use a profile that lies in the repository.

## Running a member

- [supervisor](supervisor.md): starting, watching and restarting PostgreSQL.
- [installing](installing.md): getting the extension through `cargo install`.
- [following-the-guide](following-the-guide.md): the package under systemd on five machines, and what the guide got wrong.
- [settings-for-large-machines](settings-for-large-machines.md): large buffers and long checkpoints, on a machine that the member has to itself.
- [checkpoints](checkpoints.md): why they now come by the clock, and what that does to the bytes written.
- [crash-recovery](crash-recovery.md): where the time goes after a crash, and spacing checkpoints by records.
- [crash-start](crash-start.md): noticing lost WAL without reading the tables, by a mark in memory and by a gap in the LSNs.
- [stalls](stalls.md): noticing that nothing commits, naming the cause, and letting an operator in.
- [room-to-lose-a-member](room-to-lose-a-member.md): estimating whether the others could carry the load.

## State transfers

- [state-transfer](state-transfer.md): copying a database to a member, and adopting an existing one.
- [resumable-transfer](resumable-transfer.md): a copy that resumes and sends only what differs, and how little members share.
- [transfer-decisions](transfer-decisions.md): who gives a database and when a copy is kept, as a pure core under simulation.
- [donor-steps-aside](donor-steps-aside.md): a copy without WAL, in several streams, and when the group cannot spare its donor.

## Getting data in and out

- [imports](imports.md): what `init --from` carries over, and settings that were accepted and did nothing.
- [moving-in](moving-in.md): following a running PostgreSQL, and why that is a client and no subscription.
- [eject](eject.md): taking Interlock out of a database, where it lies.
- [change-feed](change-feed.md): slots that belong to the group, and why appliers record the feed in a table.
- [point-in-time-recovery](point-in-time-recovery.md): who archives, and how a restore stops between two commits of one batch.

## Versions and upgrades

- [format-versions](format-versions.md): one number for all formats, migrations at the start, and testing them without the old build.
- [format-11](format-11.md): how a new group reaches the newest format.
- [rolling-upgrades](rolling-upgrades.md): raising the format by a command in the log.
- [postgres-versions](postgres-versions.md): one executable for PostgreSQL 15 to 18, and what compiled there and was wrong.
- [generated-declarations](generated-declarations.md): taking PostgreSQL's symbols from its headers.

## Security

- [certificates](certificates.md): who holds the authority's key, expiry without a time bomb, and channel binding.
- [createrole](createrole.md): which roles the database's owner may manage on PostgreSQL 15.
- [rights-of-fences](rights-of-fences.md): what a role without rights could stop with fences, claims, turns and notifications.
- [review](review.md): trying to break it as an ordinary role.

## Measurements on one machine

- [release-0.2.0-measured](release-0.2.0-measured.md): every run behind the figures of this release.
- [cheaper-sales-measured](cheaper-sales-measured.md): sales, enquiries, nine members, hot rows and contended workloads at `234b762d`, beside `a630f14d`, PostgreSQL 18 and Galera.
- [older-figures](older-figures.md): loads, distant members, the surge and other work, on builds before `234b762d`.
- [lane-and-crowds-measured](lane-and-crowds-measured.md): sales, hot rows, loads, slow links and the surge with lanes on, beside `a630f14d`.
- [lane-on-five-members](lane-on-five-members.md): what the lane gains in each mode on a quiet machine, and the goals that it misses.
- [headline-runs](headline-runs.md): the sale in both modes, beside earlier builds, PostgreSQL 18, Galera and Group Replication.
- [contended-runs](contended-runs.md): workloads with locks and hot rows in each mode, beside quorum PostgreSQL 18.
- [beyond-the-plain-sale](beyond-the-plain-sale.md): an ORM, enquiries, nine members, many groups, the change feed, and 1 ms between members.
- [one-machine-runs](one-machine-runs.md): peaks, faults, hot rows and contended workloads of the builds before the lane.
- [scenario-runs](scenario-runs.md): long work, slow members, overload and large data, on one machine.
- [cost-of-the-new-default](cost-of-the-new-default.md): the rate and latency of READ COMMITTED with locks, beside the former default.
- [cost-of-taking-every-lock](cost-of-taking-every-lock.md): sales, a hot row, loads and bulk updates, before and after those fixes.
- [cost-of-the-fixes](cost-of-the-fixes.md): speed, availability, formats and protocols, all fixes together.
- [baseline](baseline.md): v0.1.0, beside Galera and quorum PostgreSQL.

## Measurements on separate machines

- [the-opening](the-opening.md): a timetable on sale for an hour on separate machines, in the default mode, and where the time goes.
- [the-hour](the-hour.md): the main job for an hour on separate machines, with data beyond memory and a member down.
- [long-haul-benchmark](long-haul-benchmark.md): how the long haul deletes and audits old bookings, and the sale as an ORM sends it.
- [goals-beyond-memory](goals-beyond-memory.md): the nine goals for large data and a member's return, with figures and misses.
- [separate-machine-runs](separate-machine-runs.md): rates, faults and an hour's outage, on separate machines.
- [separate-machines](separate-machines.md): two attempts at the goal, and the settings that made no difference.

## Tests and checkers

- [test-tooling](test-tooling.md): real groups on one machine, and where the tests' time goes.
- [unsteady-tests](unsteady-tests.md): each test that failed now and then, its cause and its mend.
- [simulation](simulation.md): the seeded simulation, the fuzzers and the model, and what they found.
- [verify](verify.md): how `interlock verify` knows what happened.
- [checking-locks](checking-locks.md): interleavings, PostgreSQL's isolation specs and verify, for locks and READ COMMITTED.
- [checking-every-mode](checking-every-mode.md): verify and fuzz in all four modes and a mixture, the checks of the new promises, and what they found.
- [checks-that-can-fail](checks-that-can-fail.md): teaching verify to find a double sale, two new bugs that it found, and showing that tests fail without their guards.
- [strict-checks](strict-checks.md): checks that could not fail, and what they demand now.
- [restored-checks](restored-checks.md): tests that had become weaker, and what they demand again.
- [random-sql](random-sql.md): a generator of SQL and its oracle, a million statements, and PostgreSQL with assertions.
- [random-schedules](random-schedules.md): comparing random concurrent transactions with plain PostgreSQL.
- [comparing-replies](comparing-replies.md): holding every reply on random schemas against plain PostgreSQL's.
- [gateway-testing](gateway-testing.md): comparing the gateway's replies with plain PostgreSQL's.
- [regression-suite](regression-suite.md): what PostgreSQL's own tests and sqlsmith found.
- [forced-lanes](forced-lanes.md): a switch that sends the tests into lanes, and what it found.
- [tests-changed-with-the-lane](tests-changed-with-the-lane.md): a second reader's verdicts, and the orders that new tests assumed.

## Independent checks and audits

- [promise-audit](promise-audit.md): the source, a test and the verdict of each promise.
- [promise-checks](promise-checks.md): the source and the checks of each promise, and earlier verdicts.
- [contradictions](contradictions.md): where the documents disagreed, and which was right.
- [independent-check](independent-check.md): a second checker, faults on separate machines, and tests that were changed after failing.
- [histories-with-the-lane-on](histories-with-the-lane-on.md): ten recorded runs under faults, and how often they entered the new paths.
- [checks-of-replicas-and-serializable](checks-of-replicas-and-serializable.md): what independent tests found in those and in the cheaper sale, and what is parked.
- [checks-before-0.2.0](checks-before-0.2.0.md): what an independent test found in the standby site, in timeouts and in the last mends.
- [release-0.2.0](release-0.2.0.md): its whole runs, what PostgreSQL 18 showed, installing, and what was not built.
- [checks-of-the-first-mends](checks-of-the-first-mends.md): three searches of 0.2.0, five attacks on its mends, and their leads.
- [checks-of-the-second-mends](checks-of-the-second-mends.md): three searches of the mended build, three attacks on the next mends, and their leads.
- [cost-of-the-mends](cost-of-the-mends.md): the sale beside 0.2.0's, with every run.
- [final-check-of-0.2.0](final-check-of-0.2.0.md): recorded histories, reproductions, drivers and applications on the frozen code, with every failure.
- [bugs-found-by-verify](bugs-found-by-verify.md): what it found, and the planted bugs that it missed.
- [earlier-findings](earlier-findings.md): the reproductions of mended bugs, run against the new default, and the fate of each that did not pass.
- [final-check-as-users](final-check-as-users.md): reproductions, drivers, applications and the guide, tried on a late build, with every failure.
- [applications-by-default](applications-by-default.md): real applications, drivers, interleavings and PostgreSQL's own tests, run against the new default.
- [compatibility-runs](compatibility-runs.md): applications, drivers and PostgreSQL's own tests, file by file.
- [search-at-b3742c03](search-at-b3742c03.md): what the first independent search for bugs found, and its leads.
- [tests-of-the-fixes](tests-of-the-fixes.md): what independent tests found in the fixes that followed it.
- [search-at-101aaba1](search-at-101aaba1.md): what the second independent search for bugs found, and its leads.
- [tests-of-the-fixes-after-101aaba1](tests-of-the-fixes-after-101aaba1.md): what independent tests found in the fixes that followed it.
- [search-at-ebcbdf90](search-at-ebcbdf90.md): what the third independent search for bugs found, and its leads.
- [tests-of-the-fixes-after-ebcbdf90](tests-of-the-fixes-after-ebcbdf90.md): what independent tests found in the fixes that followed it.
- [search-at-c3616d4c](search-at-c3616d4c.md): what the fourth independent search for bugs found, and its leads.
