# Replicas

**The problem.** A seller gets about 27 enquiries for each ticket. More voters serve more reads, but each makes commits, table locks and jobs wait
for one more machine. Learners existed, but the leader promoted each, and all layers above consensus treated them as voters.

## Where the role lives

| Option | Verdict |
|---|---|
| A setting of the member, which then never says that it serves | The others could not tell it from a learner, and a wiped settings file would make a voter. |
| A physical standby of one member's PostgreSQL | It dies with that member's disk, since members lay out rows differently. No synchronized reads. |
| A set in the logged membership | Chosen. It follows the other fields, and only if it is not empty, so a group without replicas logs the same bytes. |

A change of role could have restarted PostgreSQL, which would make the role a constant of each life. That costs a crash recovery or a
checkpoint at the very moment when a replica is promoted because it is needed. So the role is a flag that flow control sets.

## What waited for a learner

We listed each use of the list of members and of gossip. These would have waited:

- the pace, since the median of all who gossip was the "majority". Two slow replicas beside one voter held it to their rate;
- table locks, which wait for every registered member;
- jobs, whose participants are all who are online, and which any failed trial aborts;
- voiding, which needs a report from every member that has started, and which any start in between leaves to an operator;
- the lead, which moves to a member that reaches all, or whose log is longer;
- logins of a role with a connection limit, and `pg_stat_activity`, which ask every gateway;
- `CREATE EXTENSION` and `upgrade finalize`;
- a voter that needs a database, while its donor gives to a replica;
- slots, since the smallest `slot_retention` of any member applies;
- a leader, since a suspect that hears a `vouch` skips terms.

Checks at each of the 20 places that propose would have missed the next one. So one list says what a replica may propose, and the monitor
has one iterator over the members that count.

## A promise that we did not keep for replicas

**Table locks keep no reader out.** Either the lock waits for the replica, or it does not hold there. A standby of PostgreSQL makes the same choice.

## What an independent test found

| Find | What we had thought | Now |
|---|---|---|
| The feed and `interlock.outcome` of a replica gave a commit that the voters then voided. | That this was rare enough to document. Waiting for replicas' reports would let a dead one stop the group, and waiting for gossip would add 25 to 200 ms to a read. | A replica applies only what another member has. The leader tells it after each batch, so a read waits for one more batch. |
| A promoted replica at 150 ms stayed a learner for ever under load, and table locks waited for it. | That promotion could reuse the learners' path. That wants a member within one heartbeat. | One entry makes it a voter, if it is within a second. |
| A replica on a narrow link made its donor keep 1.4 GB of WAL. | That the donor's own limit would do. It is half the free disk. | `max_wal_size`. |
| `in_hot_standby` went back to `off` after the first statement. | That only the login mattered. | Each report is rewritten. |
| A replica that did not hear one voter freed the slot of that voter's consumer. | That a wrong guess does no harm. | It frees only its own. |
| A sole voter with a replica waits for `vouch` after a reboot. | Nothing. | Left so. Its disk may date from before a promotion, and a replica that was down meanwhile cannot rule that out. |

## How drivers tell

libpq goes by the parameters `default_transaction_read_only` and `in_hot_standby`. JDBC, pgx and Npgsql ask with a query. Replacing the function
`pg_is_in_recovery()` would send tools such as Debezium on to `pg_last_wal_receive_lsn()`, which has no answer here. So the gateway answers only the bare query.

Writes are refused by the member, and not by PostgreSQL's read-only mode. So reports can use temporary tables, and no session can turn the refusal off.
