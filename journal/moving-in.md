# Moving in

## The problem

`interlock init --from` takes a stopped server or a backup. All that is written after the backup is left behind, so writes had to stop for a whole copy. Wanted: a first copy, then each change
exactly once, also when a member dies, and a last step that stops writes for under five seconds.

## The options

Only the last was built.

**1. `CREATE SUBSCRIPTION` on a member.** PostgreSQL's apply worker is a background process, and those cannot hand a write set off. It notes its progress in a replication origin, which is one member's own
and goes with a local commit that we never make. Its catalog would start a worker on every member. Each of these needs a hook where PostgreSQL has none.

**2. A task of the leader's, with the old server's URL in the log.** It would survive any machine without an operator. But members would then store a password, and open connections to wherever a
client says. That is a lasting part of the server for something that is done once.

**3. A client of both.** Chosen. It adds nothing to a member, and so costs other groups nothing. Its progress is a row in the group, which every one of its commits updates. If the command itself dies,
somebody must run it again.

## Why each change is applied once

A step is a chunk of the copy, or some changes. It commits together with the step's number and the old server's address. After any failure the command first *writes* that row through another member.
A commit that is still on its way then conflicts with that write, so what the row says is final. The same write names the process, which is how a second run, or `--finish`, fences the first.
The old server is told an address only after it has committed here.

A large transaction is applied in several steps, and the row counts the changes that are done. Keeping it whole would need a spool, and nobody relies on the group yet.

## Smaller decisions

- **A replication connection of our own,** of about 150 lines, since tokio-postgres has none. `pg_logical_slot_peek_binary_changes` would have spared it, but decodes again from the slot's restart point at each call,
  and exports no snapshot. `pg_recvlogical` confirms what it has written, and not what we have committed.
- **Changes as SQL with literals.** A literal takes its column's type, so no type needs code. Prepared statements and several connections would be faster, and were not tried.
- **The last step locks the old tables,** and fails if a writer waits. Making the old database read-only would be safer still, but would change a server that the user may want to go back to.
- An update or a delete that finds no row stops the move. A subscription would skip it.

## What we got wrong

An independent check found two ways in which a move ended as complete with wrong data. `session_replication_role` does not stop a trigger that is enabled `ALWAYS`, so its rows were doubled. Such triggers and rules
are now refused. And an update of nothing but a column `GENERATED ALWAYS AS IDENTITY` had nothing to set, and was dropped. It now stops the move, as it did with other columns beside it.

## A later major version

A move from one group to another was possible, but its last step compared all rows, so its pause grew with the data. `--compare` does that earlier. It makes a temporary slot for a snapshot
of the old server, applies exactly the commits before that, and holds the group there while both sides are read. That finds a wrong copy, and a kind of change that is applied wrongly if one has occurred by then.
It cannot cover what follows, so it is a choice and not the default. Comparing only the rows that changed since would close that gap, and was not tried.

The schema is dumped with the old version's programs, against PostgreSQL's advice. 15.20 keeps a column option, `pg_attver`, that only a `pg_dump` of the same month leaves out: that of 18.6 wrote it, and 18.6 refused it.
And `pg_dumpall` gives no password from its URL to `pg_dump`, so it dumps only the roles.

One run from three members of 15.20 to three of 18.6, with a million rows and up to 300 transactions a second, by debug builds on a busy machine: copied and compared after 27 s, and `--finish` took 1.6 s.
With 300 tables, 300 views and 300 sequences, on 32 cores under a load of over 100, it took 21 s while it probed every expression again, and 11 s once the first run noted those that agree.
9 of those came after the comparison of schemas, probably since each `setval` is a commit of its own. That has not been measured on a quiet machine.

## Figures

Three members, the old server, pgbench and a debug build of the command shared four busy cores. One run, at pgbench's scale 10:

| | |
|---|---|
| The first copy, of a million rows, under 1,000 transactions a second | 11.4 s |
| Behind at that rate, afterwards | 15 kB of WAL |
| pgbench at its full 2,753 a second, which is 11,000 changes | Caught up 0.5 s after it ended. The limit was not found. |
| `--finish`, before it [compared the rows](bugs/move-is-complete-without-looking.md) | 0.74 s, of which 0.5 s is the watch for writers |

`interlock verify` has no workload for it. Its test kills each member and the command under pgbench, and compares every table. One of those has no key, so a change that was applied twice would show.
