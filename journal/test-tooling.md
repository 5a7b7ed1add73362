# One implementation of "a group on this machine"

Scripts, tests, `bench` and `verify` all need to start groups and hurt them. If each did that in its
own way, "kill" would mean four things. So there is one library, `interlock-dev`, and all it knows
is in a directory. The command line is a thin layer over it.

## Killing a whole member

Each PostgreSQL process calls `setsid`, so signalling a process group misses them. A control group
for each member would be exact, but needs rights that a developer may not have; rejected on paper.
We walk `/proc` for descendants, and for orphans by their working directory.

A kill first stops every process and only then kills them. Otherwise PostgreSQL would see its member
die and exit in good order, which a power cut does not allow. It also removes the System V segment
that a killed PostgreSQL leaves, of which a machine has 4,096. The page cache survives, so none of
this drops unflushed writes: that is for the simulation and for separate machines.

## Partitions

Packet filters need root. Instead the members are told whom to ignore, at both ends of each link,
and the same list goes into their settings files, so that a restart does not leak a single message.
The cost is that TCP itself never sees a partition.

## Slow and failing disks, and slow links

These must happen underneath the code that is tested, and without root. Device mapper and `tc` need
root, and so does attaching `strace` where Yama is on. A switch in the log store would cost the hot path
and test only itself. All were rejected on paper.

- **Disks.** A preloaded library stands between the member and three system calls. While flushes fail
  it also discards the writes, as Linux does, so a member that carried on would really lack the entry.
  The member now passes `LD_PRELOAD` on, so that a slow disk is slow for PostgreSQL too.
- **Links.** Members advertise the ports of a relay, which delays or meters the bytes. It learns who
  is calling from the hello. It loses no packets.

`failing_disks.rs` fails a follower's log and a leader's, both when a commit needs that disk and under
load. It found no bug. With the error of the flush, or of the write, ignored in the log store, it
failed because the commit was acknowledged.

## Leaving nothing behind

Members are detached, because `dev up` must return. A destructor cleans up after a test that panics,
but not after one that is killed. So a temporary group comes with a shell that waits on a pipe from
its creator and then runs `dev down`. Tried by sending SIGKILL to a running `bench`: three seconds
later no process or file was left.

## A group for each test

We meant to share one group among the tests that inject no faults, with a schema for each. Rejected
on paper: schema changes conflict across schemas, so tests would fail one another with 40001. Three
small members start in 1.7 s, measured on 32 cores at a load average above 50.

Cargo does not rebuild another package's executable or a cdylib for a test, so the harness runs
`cargo build` itself. Otherwise a stale extension would be tested without a word.

## Does the audit find anything?

The sale in `bench` does not check again that its seat is free; that is the database's job. Against
plain PostgreSQL at READ COMMITTED (16 clients, 2,000 seats, 15,058 commits) the audit found 21 seats
sold twice and 43 bookings wrongly paid. At REPEATABLE READ, in three shorter runs, it found nothing.
A test deletes one acknowledged payment during a run, and requires the audit to report exactly one.

## The overload scenario was wrong at first

Its first run showed next to no commits for four seconds, and a p99 of 7 s long after the load had
fallen. The driver had a part in both:

- 14,000 logins hashed their passwords on the threads that also ran transactions, which then sat
  open on the members. Logins now have threads of their own.
- The 200 regular clients could not take up their buyers during the stampede, and that queue, inside
  the driver, was worked off afterwards and counted as the group's latency. Those buyers now count
  as failed when the load falls. This is easier on the group; the offered load is the same.

| One run each, on a busy machine | Before | After |
|---|--:|--:|
| Stampede commits in seconds 1, 2, 3 | 0, 112, 306 | 1,523, 7,748, 13,149 |
| p99 from 5 s after the load fell | 7,176 ms | 59 ms |

What remained was the group's: it shed nothing until the sixth second.

The second change was later undone, since it hid a slow recovery ([independent-check.md](independent-check.md)).

## Many groups

`dev up --groups 36` started 180 members in 15 s and 14 GB of disk, on 32 cores that were busy with
other work. Idle, a member used 0.44% of a core and its PostgreSQL 0.18%. With random faults in six
groups at a time, every audit passed. The rate fell short on that busy machine: 6,693 of the 7,200
sales a second that were offered, with a p99 of 3 s.

## A bug that only the whole suite under load found

The pgbench test passed alone, and failed in the first full `make test`: a client gave up with 25P02.
Its transaction had been pre-empted, and the gateway had delivered the 40001 to a lone Parse. pgbench
prepares each statement on first use and ignores errors there, since PostgreSQL has none of that kind.
`pgbench --connect --protocol=prepared` made it certain: 8 of 9 clients died within 12 s.

Answering such a Parse without a backend was rejected on paper, because the gateway must learn the
statement's form. It is now served in a stand-in transaction, and the error waits for the next
statement (`conversation/postponing.rs`). The same run then lost no client, over 12,657 retries.
The failed test is unchanged, and two stricter ones stand beside it.

## Another: a parallel restore that failed now and then

`pg_restore --jobs` got 40001 at the commit of a table's rows, in one full run of the suite. The table
had a composite column, and writers of those lost to any schema change, such as another job's
`CREATE POLICY`. PostgreSQL refuses to change the type of a field that is stored somewhere, and
`ALTER TYPE` moves the schema epoch anyway. That leaves a `DROP` that cascades to a field, so such
writers now lose only to a statement that drops something. The failed test is unchanged. A new one
names the interleavings: it fails on the old code, and also with the new claim left out.

## Where the tests' time goes

`make test` should fit in 15 minutes on a small machine. These are single runs on 32 cores at a load
average of 60 to 110, which inflates them all.

- **Compiling.** 66 crates were built twice, ours among them, because the executable and the tests
  named different packages and so got different features. Now every step names the whole workspace.
  From nothing, the build still takes 885 s of CPU, and clippy 225 s more.
- **Waiting.** Timed separately, the tests of groups add up to 1,595 s, and to 1,071 s of CPU. The
  harness allowed a test for every four cores, so eight cores were hardly faster than two. Now it is
  one more than there are cores, and at most twelve. They took 207 s here before, and 127 s after.
- **Founding** three members takes over 2 s of CPU, which is most of a typical test: `initdb`, and
  creating and flushing three thousand files. Data in memory was rejected on paper: it changes the timing of every flush.

On two cores the tests of groups cannot take less than half their CPU time, which is nine minutes by
these figures. So **a first run there, with its compiling, misses the 15 minutes**.
Measured afterwards on two of those busy cores: 9 min 20 s with everything compiled, and 7 min 25 s to compile.

Two cuts since, both measured as CPU time on a busy machine, in single runs:

- **Founding.** Small temporary groups share one `initdb` for each process, and their first copy is not
  flushed; no test cuts the power under the page cache. Six short tests fell from 16.5 s to 12.2 s. Tests
  that use `interlock init` found their groups as an operator does.
- **Five dependencies** that no test waits for are not optimized: 63 s less, of 753 for the build.
  `protobuf` and our own tests would have saved 42 s more, but run while a fault test does, and so stay.
  Turning off incremental compilation saved nothing that we could measure.

By arithmetic that is two minutes on two cores, less the tests added since. **It has not been timed
there, and leaves no margin.** What remains is spread thin: PostgreSQL, the kernel, and creating files.

In eight parts, each on two of those busy cores, they took 750 s in all, and one failed. That test
truncates a table behind a member's back, and the member had rightly cancelled the statement for
holding up an applier. The test now repeats its sabotage after a cancel, and asserts what it did before.

## From twenty-five minutes to under ten

At `de37ec2`, `make test` took 25 minutes on an idle machine of 32 cores, and 28 in its last CI run. Only twelve tests could have a group at once, since all flushed to one disk, and each uses two thirds of a core.
The release build, four minutes of link-time optimization, ran before any test.

| Step | What it gave |
|---|---|
| nextest with 40 tests at once, and all data in memory | All 1,586 tests in 5 min 28 s, beside eight compilers, at a load average of 60 to 115. One run. |
| The tests of faults back on the disk, twelve at once, and started first | Not a gain: it keeps their flushes real. 1,658 tests took 7 min 22 s at a load average of 135. |
| One `initdb` for each run, kept in a directory | It only keeps what we had: nextest gives each test a process, and the image was in that process's memory. |
| Clippy and the release build beside the tests | Takes their five minutes or so off the path of a cold run. Clippy needs a target directory of its own, or it holds cargo's lock. |

**The result,** on 32 cores with little else running, in one run: 1,796 tests took 4 min 21 s. From a fresh clone, with the packages installed, all of `make test` took 10 min 5 s, against 25 minutes.
Its end is the release build of the extension, which is one thread for minutes. A few other tests ran beside its last three minutes.

**Not built:** founding each size of database once. After the first two steps the run was inside its goal, and a shared founding would give every group the same identity and passwords.

We had rejected data in memory because it changes the timing of every flush. It did, and the first run failed three tests of 1,586. None was the test's fault:

- [The last audit of pages stopped at a gap in the WAL](bugs/last-audit-stops-at-a-gap.md). On a disk the story was slow enough for another audit to come first.
- An empty member did not answer a voter that was not standing, whose status then named the wrong cause for ever.
- `LOCK TABLE ... NOWAIT` was granted past a plain query on another member, under load. Table locks were being redesigned anyway.

## Tests that moved to the new default

Every folder but `ddl/`, `open/` and `tools/` now runs in the default mode (`OPTIMISTIC_FOLDERS` in `tests/src/group.rs`). Of the 615 tests of clients, data, faults, operations and rights, 37 failed there at first.
Nearly all hung, since their set-up needs a writer that does not wait. Those call `optimistic_groups()`.

**A test can pass in the wrong mode by luck.** `hot_rows::a_follower_sees_a_prefix_of_the_log_however_it_reads` passed several whole runs at READ COMMITTED, and then failed 5 of 40. Each time it was the case that reads through a volatile
function, which at that level takes later snapshots than its statement, as on PostgreSQL. With one snapshot, as it was written for, it passed 30 of 30. Most moved tests have had fewer than ten runs in the default mode.
