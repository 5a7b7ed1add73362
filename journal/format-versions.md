# Format versions

**Problem.** Four formats had version numbers of their own (the handshake, the log's segments, the checkpoint and the data directory), and a build refused
any number but its own. The rest had none. So every change of a format meant stopping the group, and `pg_dump`.

## What has a format

| Format | Who else reads it | How it may change |
|---|---|---|
| The handshake, with the membership in it | Any release | Never. |
| Frames, consensus messages, lock notes, gossip, load reports, peer RPCs, state transfer | Members of the adjacent release | By new variants, sent only after the raise. |
| Log commands, write sets, changes, and how rows become keys | Every member, perhaps much later | The same. |
| The rules of certification, and its limits | Every member, and each again after a restart | By looking at the format in the state machine, which is a function of the log. |
| The checkpoint | The old release after going back; a recipient of a transfer | It is written in the group's format, and says which. |
| Segments, the witness, `member.toml` | The old release after going back | Only after the raise. `member.toml` names the format, and is read first. |
| The extension's SQL objects | The old release's library; `interlock check` | By a script that runs at the position of the raise. |
| Status JSON, the settings file, invitations | The adjacent release | They describe themselves, so they may gain optional fields at any time. |
| The records of batches in an archive | A restore by a later release | Under a new prefix, with the old one still read. |
| The link between a member and its extension | Nobody | Freely. A member copies the library at its start, and checks that it is of its own release. |

## One number, kept in the membership

etcd, Kafka and CockroachDB each have one version for the cluster, and so do we. A number for each format would allow combinations that nobody tests.

The first plan was a command in the replicator's log, beside the write sets. The membership is better. It is pinned in every segment, travels with a state
transfer and in the handshake, and is known as soon as the log is open. So a member without a database, or without a working PostgreSQL, knows the format and is on record all the
same. And the leader logs one membership at a time, so a newcomer cannot slip in between the check and the raise.

## Who says what a member supports

We first meant members to announce it. But an announcement may be delayed, and arrive after its member has gone back. Instead every consensus message carries the newest format of its sender's
build, in one byte, and the leader logs what it hears. It logs only formats beyond the group's, so a group of one release never logs anything.

## Going back during a raise

The record can be stale: a member that is down may be having its old package put back. So the leader also demands that it has just heard from every member, and that each process
supports the format. An absent member therefore blocks a raise even if it is on record, and the operator must start or remove it.

That leaves a member that is replaced after the leader last heard it. No protocol closes this gap, since a member can be replaced just after any promise. So it is made harmless.
The old build stops on the first of four signs: `member.toml`, a committed membership in its log, the state machine reading that entry, or another member's refusal in the handshake.
Until then it may store entries that it cannot read, which is safe because consensus does not look into commands. The failure is a kind of its own. As an ordinary
failure to read the log, it would have made the member give up a sound database and fetch another.

The worst case is an operator who interrupts `finalize` and takes a majority back while the entry is in flight. The old builds commit it and stop, and the group is down until they are upgraded again.

## An operator finalizes

etcd raises its version as soon as the last member is upgraded, and CockroachDB does unless told not to. That closes the way back just when the new release first
carries the whole load. As in Kafka, ours waits for the operator. The price is an upgrade that is forgotten, so status says so.

## The extension's SQL

Updating it when a member starts on the new release would end the way back, and make members differ. So the raise takes a position, and every applier runs the script there. `interlock check`
compares at one position, and never sees a difference. A new database runs the first script and then the same upgrades, so it cannot differ from an upgraded one.
A script that failed would fail on every member, so `finalize` first runs it and rolls it back. The maintenance databases have no position, and each member upgrades its own a moment later.

## Two builds

A patch to a copy of the tree would keep the test's format out of the server, but would rot, and compile everything again. A Cargo feature in the lowest crate would too. So the supported range belongs
to the replicator, and is passed down. The feature `next-release` compiles 8 crates again, which took 46 s on 10 cores of a busy machine. In its format every write set is a command that the plain build cannot decode.

## Measured

Five small members of a debug build, on one busy machine, sold 1,000 seats a second under `interlock bench`. All five were restarted on the next release within 10 s, and `finalize` took 55 ms.
No sale failed: 248 went on to another member, the longest gap between two commits was 53 ms, and the audit passed.

## Golden tests

Samples that are written by hand miss the variant that somebody adds. `tools/golden` makes them from the types instead, with a deserializer that takes every variant in turn.
It cannot see a new message that has no test, a change of meaning that keeps the bytes, or the rules for jobs' votes and for voids.

## What we got wrong

A golden test first named the tuple that a log command is encoded as, and so missed a field that was added to it the same hour. It now takes the type from the decoder.

The extra byte in each message shifted the noise in the test of damaged frames, which then spelled a valid order for a forced recovery, and stopped the group. The order came from a member that was not among its own survivors.
Such an order is now ignored.

## An independent attempt to break it

Someone who wrote none of this reviewed the change to consensus, and found no way for a build to read an entry in a format that it lacks. Under load they finalized while a newcomer was still
receiving its database, and then wiped a member, killed the leader and forced a recovery. Nothing was lost. They found that a superuser's default privileges in the schema `interlock` made
`finalize` fail, and that the superuser's own objects there became the extension's. An upgrade now adopts only the tables, functions and types that its own role owns.
