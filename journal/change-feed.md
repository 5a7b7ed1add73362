# The change feed

## The problem

Nothing could feed a warehouse. Replication connections and `CREATE PUBLICATION` were refused, and `wal_level` was fixed. A script that makes a slot on one member and
writes through another failed at its first step.

What is wanted: PostgreSQL's own protocol, through any member; a slot that survives its member, with positions that mean the same everywhere; one commit of a client's
as one transaction; a bound on the disk; a tenth of the peak at most; and no cost without a slot.

## The options

Only the last was built. The others fell to facts of the code, before there was anything to measure.

**1. A backend feeds write sets from our log to the real output plugin.** The log has the right order and the right positions, and is there anyway. But an update holds only
its key and its *changed* columns, and every plugin sends the whole new row. The rest could be had only by keeping a second database at the consumer's position, or by
putting whole rows into every write set. The plugin also needs the catalogs as they were. And a member's log starts at its last state transfer, so a new member could serve no older slot.

**2. `wal_level = logical`, a local slot on every member, and positions translated.** It would run any plugin. Against it:

- That level needs a restart. So either every group pays for it, or the first slot restarts all members.
- The WAL has batches, of up to 256 commits, in which *early* write sets overtake *late* ones. They would have to be cut apart and sorted inside the reorder buffer.
- The origin's WAL also has each tentative transaction, and all WAL has whole pages. So the same bound would last far less long.
- A slot that nobody reads is advanced by decoding. Every member would decode everything, for each slot.
- A base backup has no slots. A transfer would have to carry them, with all the WAL and the catalog rows that they hold back.
- A slot's starting point is found by each member for itself, and waits for that member's transactions.

**3. Appliers store heap tuples in a table, and the real plugin reads them under an old snapshot of the catalogs.** The table solves transfers and batches. But the old catalog rows must be kept
from vacuuming through restarts and transfers, and a transaction that mixes rows and DDL needs the catalogs in the middle of it, for which PostgreSQL logs command ids only at `wal_level = logical`.

**4. Appliers store rows as text in a table, with a description of their tables, and we write the three formats ourselves.** Chosen. The applier has the old and the new row in its hands, under the right
catalogs. Everything about failover then follows from what a table already is. It needs no restart and nothing of the reorder buffer, whose structs change with each major version.

It costs this: no other plugin can be loaded; values ignore the consumer's settings; every member pays for the text; and about 700 lines repeat what the plugins do. Tests hold those lines to
the real plugins' output, byte for byte but for ids and times, under 18 sets of options.

## Smaller decisions

**Slots change by write sets,** with a claim on the name, and not by new commands of the log. The certifier is then the compare-and-swap, and the checkpoint does not change.

**A holder is a field of the slot,** and not a lock in the lock table. A lock that is held for days would keep the leader screening every write set. Taking a slot from a living holder is harmless, so a guess by silence will do.
At first any member freed a slot after 2 s of silence. Reading the faults of `verify` showed that one cut link would then throw a healthy consumer out. Now that takes 15 s, unless another consumer asks.

**A slot's loss is logged,** and not left to each member. Otherwise a consumer would get an error from one member and changes from the next.

**The feed's end is the last commit that changed a table,** and not the log's position. A confirmation is a commit, so a consumer that confirmed the log's position would never come to rest.

**Row filters run in the reader.** In an applier, a division by zero would stop the group.

**An LSN is a position times 65,536.** With the bare position, all changes of a commit would share one LSN, and consumers that drop duplicates by LSN would drop rows.

## What we got wrong

- *Net effects can be sent in any order,* as appliers take them. A subscriber checks unique indexes row by row, so a swap of two keys stops it for good. Sending every update of a unique column as a delete and an insert
  would be safe, but wrong for each sale of several seats. So the applier looks into the index, and splits only an update that really collides.
- *Any row that such a look finds is a rival.* An overlapping batch may be about to delete it, and members would then record different things. Only rows of the same write set count.
- *An applier's description of an index says whether it excludes.* For one with an expression or a predicate it does not, so two rows that swapped such values stopped a subscriber.
  An independent check found that. We now ask the catalog.
- *What appliers write is what users changed.* Some schema changes empty a table and put its rows back. An outbox's consumer would have sent every event again. `Change::Reloading` now marks those.
- *Our own tables are no business of publications.* Those that a migration adds have ordinary OIDs. `FOR ALL TABLES` would have listed them, and forbidden the member's own deletes.
- An update that changes nothing is in no write set, and so not in the feed. The comparison with PostgreSQL found that, and the manual says it.

## Histories

The guess that net effects would do was wrong three times over: for outboxes, for publications that leave out an action, and for subscribers whose keys differ from ours.
Patches for each (filter a split update by its first action; order deletes across partitions) would have left the outbox, and a subscriber's own columns and triggers. So a write set now says what happened.

- **Apply the history, in place of net effects.** It needs no second copy, but every argument about appliers rests on a row coming once. Not built.
- **Always send it.** No race with a new slot, but a group without one would pay, and a transaction that fits `write_set_max` today might not. Not built.
- **Send it while there is a slot.** Chosen. A write set that was encoded just before the first slot is the hard case. Recording its net effects would lose an event now and then,
  so it loses to the slot instead, by a claim.
- **Take the order from the capture's trigger.** A user's `AFTER` trigger that sorts first has its own writes reported before the write that fired it, and large transactions sort their events.
  The heap's wrappers see the true order.
- **Have the origin make the text.** It would be made once and not on each member, but under the client's settings. Not built.

Histories were first built as a format 11, beside the recording of net effects, and kept writes out of lanes. They were folded into format 10 before its release.
So appliers no longer record the rows that they write, and the search for colliding unique values is gone. A lane encodes its log with the same writer as a backend.

What they cost in the log, for 500 sales of an update and an insert in a lane, on one member:

| Bytes of log for a sale | No slot | A slot |
|---|--:|--:|
| Net effects only, at `498a427d` | 168 | 171 |
| With histories | 178 | 249 |

So a group without a slot pays 10 bytes, for its claim. The schema epoch could stand in for that claim, but each first slot would then stop all writers. With a slot, 998 of the 1,000 statements ran in the lane.
The cost in processor time has not been measured. The figures below are from before histories.

### A replay that failed once

In one round of `interlock fuzz --seed 1` on a group with a slot, the member that had been killed failed a schema change as it caught up: the digest of a default partition was not the origin's.
The two others had passed it. By its position it was probably `ADD c658 int NOT NULL DEFAULT f(7)`, where `f` is volatile, swallows the error of an insert, and returns its argument.
The group was not kept, so it is unknown whether the rows differed, and whether histories had any part. Twenty-three further rounds with a slot passed, and twenty-one without one. Thirty-one of those replayed the same statements.

A second reading found that this statement takes no digest: a volatile default sends the rows. So it was probably another. Sixteen more rounds with a slot passed, seven of them with that seed,
and in each all members gave the same feed. The reading did find [one way](bugs/digest-spells-an-unclaimed-name.md) to the same message on an absent member alone, which needs no slot and is mended.
Whether the fuzzer had met that one is unknown.

## Checks

Besides the tests and `interlock verify`, six rounds of `interlock fuzz` ran with two slots, for up to 70 s each. Every member that was up at the end gave the same feed, of 5,000 to 77,000 messages.

## Figures

Three members, the driver and the consumer shared four cores of a machine whose load average was between 90 and 200. The build was a release without LTO.
Such a group sells 2,000 to 4,000 seats a second. **So 30,000 a second was not run,** and what follows about that rate is a projection.

**Whole runs say little.** `scripts/measure-feed`, with the sale in two round trips, alternating:

| | Sales a second | Processor time for a sale, µs | The consumer's lag: median, and most |
|---|---|---|---|
| No slot | 3,823; 1,894; 2,729; 2,584 | 800; 970; 757; 805 | |
| `pgoutput` | 3,028; 2,253; 2,591; 3,022 | 1,034; 890; 909; 916 | 18 to 23 ms; 64 to 150 ms |

The pairs differ by -8% to +29%, and by +13% on average. That is over the tenth that was wanted, but runs without a slot differ by 28% among themselves.

**Within one run,** of the sale in six round trips, we made and dropped the slot four times, 6 s each. The clients' backends do the same work either way, so they show how fast the machine is just then.

| µs for a sale | No slot | `pgoutput` |
|---|---|---|
| Clients' backends | 386 to 551 | 386 to 525 |
| All three members' appliers, and trimming | 123 to 148 | 145 to 183 |
| The reader | | 7 to 10 |
| Everything, over the clients' backends | 1.93 to 2.00 | 2.02 to 2.06 |

So one consumer cost about 4% of the group's processor time there. Batches were a fifth larger with the slot, which hides a little. Recording is a fixed 10 µs or so for each sale **on each member**, a quarter
more work for its appliers. Its share therefore grows with the number of members, and as the clients' side gets cheaper. A sale takes about 265 bytes, so 32 GB last an hour at 30,000 a second.

**How fast one consumer can read.** `pg_recvlogical` on a backlog of 104,464 sales, with the group idle:

| `pgoutput` | `test_decoding` | wal2json, format 2 | wal2json, format 1 |
|---|---|---|---|
| 91,000 a second | 77,000 | 55,000 | 41,000 |

Nothing has been tuned. If recording must get cheaper, the first things to try are to store inserts as their write sets have them, and to leave out tables that no slot's publications could want.
