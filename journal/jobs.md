# Jobs: trying a schema change before it commits

**The problem.** A schema change was certified like any write set, and then replayed by an applier while all later
commits waited. That had two effects. A statement that failed in the replay stopped every member for good: eight
ordinary statements did. And one that took long stopped every sale for as long: 5 s for an index on 10 million rows,
15 s for a rewrite, where PostgreSQL never paused for more than 0.32 s.
[The protocol](../crates/replicator/src/jobs/README.md) is described beside the code. These were the choices. None of the
rejected options was built; each fell on the argument given.

## When the work is done

| Option | Verdict |
|---|---|
| Replay in turn, with a guard for each known failure | What we had. The list of guards is never complete, and the pause stays. |
| Replay beside later commits, after the verdict | A snapshot would no longer be a prefix of the log, and a failure still comes too late. |
| Copy the origin's files | OIDs and tuple positions differ between members. |
| `PREPARE TRANSACTION` on each member | It survives a crash, but needs a flush before each vote. A member that is down still has to do the work later, so that path must exist anyway. |
| **An open transaction on each member, and votes in the log** | Chosen. A vote shows that the job *can* be applied, and promises nothing. Recovery is the ordinary one: do it again. |

The price is that a schema change runs twice in a row, first on its origin and then on all members at once.

## When it is certified

Certifying at the commit would make an hour's work lose to one sale, and would need an hour of history. So the job is
certified once, when it is prepared, and *reserves* its claims until it ends. Fences, which we had, look similar but expire.
A reservation is part of the safety argument, and never does.

## Who is waited for

Waiting for everyone lets one slow member hold a table. Waiting for a bare majority leaves the others to do the work in
their turn, and to lag; one crash then leaves no majority that keeps up. We wait for all online members, or for a majority
and one more once the rest have had as long again. A member that waits for a reader is always waited for, so that a
`pg_dump` there is not killed.

A majority may store the log while less than a majority is online, as during crash recovery. Sales go on then. A job that was admitted
could not get its votes, and kept its tables for 11 to 13 s in a test on five machines. So a new one now waits, and reserves nothing.
One that is already open still keeps them.

## What we got wrong

- **"A claim that loses to nothing need not be reserved."** A rename need not lose to earlier sales, so its claim was only
  recorded at the commit. But claims on rows are hashed from names. `ALTER SCHEMA s RENAME TO r; INSERT INTO r.t` and
  a rival's `INSERT INTO s.t` shared no claim, and both committed one primary key. The first version had this bug too. Now
  a transaction that renames a table and uses it claims the whole table.
- **"A trial that has voted may give way quietly."** A write that passed such a claim could need a lock of the finished
  trials, just before the last vote. Every member then did the job again in its turn, and sales stopped for the 4 s that it took. An
  ordinary role could aim at this. Now the tables whose appliers need a job's locks are reserved, and a trial that gives
  way withdraws its vote. A withdrawal can still reach the log after the last vote. We have not seen that since.
- **"The order of two look-ups does not matter."** A statement resolved its names before it noted which position it
  had seen. A commit in between gave it an old object and a new position, and members came to differ.
- **"An open job pins the log, and jobs are short."** A job waits for a reader for as long as the reader likes. The log grew from 9 MB
  to 193 MB under a retention of 8 MB. Small jobs are now kept in the checkpoint, and a large one is aborted when the disk runs short.
- **"Sixteen places are plenty."** One role took them all with `TRUNCATE`s behind its own reader, and the `ALTER ROLE` that
  would have locked it out waited too. Places are now shared out, and some are kept for administrators.
- **"Rows and bytes say what is long."** One row with twelve GIN indexes stopped sales for 2 s. Rows are now weighed by
  their indexes. It is still an estimate; see [holding-up-appliers](holding-up-appliers.md).
- **A job aborted by a member's crash gave `58000`.** We first taught `interlock verify` to accept that. That was the wrong
  end to change. Nothing had committed and a retry would work, so it is `40001`, and `verify` is as strict as before.

Apart from the last, and the look-ups, these came from someone reading the code with an eye to abusing it.
Fault tests found none of them: 124 large commits under kills, pauses, wipes and partitions all committed everywhere or nowhere.
