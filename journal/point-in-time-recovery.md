# Point-in-time recovery

A mistaken `DELETE` reaches every member in a millisecond, and could not be undone. pgBackRest had worked by hand on one member. That left three
problems: the member might be lost, PostgreSQL's commits are our batches, and their times are those of the applier.

## Who archives

| Option | After the loss of the member, at 800 GB | Cost |
|---|---|---|
| The role moves to a survivor | The survivor's WAL does not fit the old backup. Nothing new can be restored until a full backup ends: 67 minutes at 200 MB/s, by arithmetic. | One set of backups, and an election. |
| Every member with `[archive]` archives all the time | No gap, while one of them is left. | A set of backups for each. |
| Archive the group's log, which all members share | No gap, with one set of backups. | A tool of our own, and a restore that certifies and applies a day of log. |

We chose the second. It needs no agreement between members, and the moment after a failure is the worst one at which to read a whole database.

## Where a restore stops

`recovery_target_time` stops between batches, by the applier's clock. A member that was paused applies several seconds of commits in a few batches of up to 256, all with the time at which it woke.
Before the mistake's batch we would lose acknowledged commits, and after it we would keep the mistake.

| Option | Why not |
|---|---|
| One commit in each batch on archiving members | They would be the slowest members, by the factor that batching gains. |
| A resource manager of our own, which stops recovery from within | The WAL would need our extension to be read. We would learn only after copying 800 GB whether the target is in the archive. |
| A table of recent write sets | Each is written, indexed and vacuumed, and can be read only after a restore. |

Instead, the applier writes the batch into the WAL as a logical message, which stock recovery passes over and `pg_waldump` prints. We bisect the archive before we restore anything.
The same records let an operator list what each commit did, which answers "when was the mistake?".

To see that this matters, we left out the step that applies the first part of the batch. The test with a paused member then stopped at position 423, where the mistake
was at 572, and failed for the acknowledged sales in between.

## What a commit's time is

Each command in the log carries the time at which its member proposed it. That costs a reading of the clock, with no system call, and 8 bytes. A commit's time is the highest so far in the log.
It cannot be later than the commit's answer, since all earlier commands had been proposed by then. Marks that the leader logs every few milliseconds would have left the ordinary commit alone, but
would be exact only to their interval.

## Who pushes the WAL

With `archive_command`, a repository that hangs also hangs PostgreSQL's archiver, and pgBackRest's own bound on the queue is never looked at. That bound also drops WAL and reports success.
So the member runs `archive-push` itself, four at a time, and enforces the bound from a task that never waits for pgBackRest. The price is that `pgbackrest check` does not apply, and that
`backup` runs with `--no-archive-check`. The member expires nothing until the backup's WAL has arrived.

## What we got wrong

- pgBackRest takes an advisory lock for a backup, and we refused those outside a client's session.
- `archive-get` wants a `pg_control`, which a machine that is about to restore lacks. Each backup now carries one in an annotation.
- Any role may call `pg_logical_emit_message`. It could have forged a record that a restore applies as a superuser, so it is refused.
- `setval` writes in place. Had it been applied ahead of its record, a restore to just before it would have repeated values. On archiving members it now goes in a batch of its own.

## An attempt to break it

Someone who wrote none of this restored to 23 positions of one history on PostgreSQL 15, from two members' stanzas. It had sales with notifications, a load of 200,000 rows, index builds,
`setval`, a truncation, a void, a pause and a kill. Eight restores were compared with a dump from that moment and twelve with the count of sales, and all agreed. The other three fell inside a concurrent build.
Sales went on through a partition, five kills, a wipe and a repository that refused writes. A group with an ICU locale was restored, archived in its turn, and restored again. These things were wrong.

- **A restore could apply a voided commit.** A batch that fails is recorded again when it is retried, and the search looked for that only in the same segment. A group that is stuck goes on
  closing segments. With a target just after the voided commit, the restore applied the first try: it kept a rehearsed failure's row, and would have stopped at a real one. It now reads on until the data has passed the target.
- **One slow clock brought the mistake back.** With member 3's clock 6 s behind (by libfaketime), its stanza dated a `DELETE` 5 s early, since a member believes no time over a second beyond its own.
  The restore preferred that stanza for getting furthest: to position 888, where the others stopped before 594. Preferring the least would lose commits to a fast clock, so a disagreement is now refused.
- **One unreadable stanza made all others unusable,** even with `--stanza`. An empty `backup.info` was enough.
- An index that was half built at the target was not mentioned, and the guide's command to delete a stanza lacked an option.

## Not measured

The largest restore so far was of 200,000 rows, with records that span segments. We have not measured what archiving costs a member at full load, nor tried an object store.

## Brought back into today's tree

All of the above was built in `b1fc1ab`, and ported by hand. These things differ.

- **The time follows the command,** where it stood before it. Logs of formats 5 to 7 have none, and must still be read. A wrapping variant would have touched every `match` on a command.
- The heartbeat is the pulse that flow control already had, which now has an answer.
- `setval` is now applied alone on every member, so archiving members need no rule of their own.
- A reader now holds up `ALTER TABLE` at its statement. The test of a job that was tried and not decided has the table locks be lost, to get that far.
- Signing the records, so that `pg_logical_emit_message` could stay, was considered. The key would have to travel with each backup, and a prefix with a line break could still imitate a line of `pg_waldump`.
