# Format versions and migrations

**Problem.** The data directory, the checkpoint and the handshake each had a number, and a build refused any but its own. Everything else had none. So each change
of a format meant a backup and a new group, and nothing failed when somebody changed an encoding by accident. Four redesigns were about to change the log, the
checkpoint, the messages and our SQL objects at once.

## One number

`FORMAT` covers all of them, as in b1fc1ab. The label, the checkpoint's byte and the handshake's version follow from it. The handshake says `FORMAT + 6`, because
format 5 already spoke 11, and a plain 6 could be taken for a much older build's protocol. A log segment keeps its own number, since its framing has not changed.

b1fc1ab also kept the format in the membership, and raised it by a logged command, for rolling upgrades. [Rolling upgrades](rolling-upgrades.md) were later built another way.

## Files are read, not rewritten

| Option | Verdict |
|---|---|
| Rewrite the log and the checkpoint at the first start | Each rewrite is a step that can be interrupted, and the receipt and the witness both point into the log. Not built. |
| Read the old forms, and write only the new | **Chosen.** The only step is one rename of `member.toml`. It comes first, so the old build never meets a new entry. |

The price is that old variants stay in the code for good, with their verdicts. The label keeps its seal and its provenance. Without them every member would take
its own database for a copy, and a group that was killed would wait for a donor for ever.

## Our SQL objects

| Option | Verdict |
|---|---|
| At a position in the log, as in b1fc1ab | The rest of the old log would be applied by the new library on the old objects. It is only needed for rolling upgrades. |
| In single-user mode, before the postmaster | It alone can give OIDs below 16384, as a new database has. But it would run crash recovery outside the heartbeat and the checks of the WAL, so an interrupted migration would look like a tool's writes. Not built. |
| In one transaction, once PostgreSQL has recovered | **Chosen.** The extension's version is set in the same transaction. It covers an upgrade in place, a restored backup and a state transfer alike. |

The objects then get ordinary OIDs, and the extension tells its own from users' by low OIDs in some thirty places. If new groups ran the scripts at their founding,
only upgraded groups would have such objects, and hardly a test would see them. So new groups migrate at their first start too.

A script that fails is reported as a refusal. As an ordinary error of class 42 it would count as a sign of a damaged database, and every member would give up a sound one.

## Golden files

`tools/golden` is b1fc1ab's: it makes samples from the types, taking every variant in turn. `formats/5` was recorded before any encoding of de37ec2 had changed. What differs:

- Messages are only compared with the newest format, since no build speaks an older one. The check of JSON that adjacent releases exchange is left out.
- A format is final once docs/upgrading.md names its commit. b1fc1ab went by the workspace's version, which has been 0.1.0 through all formats.

The samples cannot see a change of meaning that keeps the bytes. For certification, a digest of the verdicts of 50,000 made-up commands does. For how values become keys and
rows, and for jobs' votes, only the recorded group does. Voids, and jobs that are open at the kill, have only samples of their encodings. Frames, on a lane and in a
segment, have none; the recorded group covers the second kind.

## Testing without the old build

| Option | Cost |
|---|---|
| Build the old commit in `make test` | 91 s for ed69019, unoptimized, on a busy machine, and it needs that commit's crates. Every later format would add another. |
| Commit what the old build stored | **Chosen.** 1.5 MB for three members, whose databases xz finds nearly equal, and 0.7 MB for a backup. |

An archive has three drawbacks.

- A member distrusts a copy of a database that was not shut down, by times that no archive keeps. The test writes the unpacked files' times into the label. So it does not show
  that a provenance which the old build wrote is still believed. That was checked with de37ec2's own executable, on a group of three that was killed.
- The members' addresses are in their logs, so the tests that use the group take turns at fixed ports.
- It must be shown that the last commits are only in the log. The recorder stops PostgreSQL's WAL writer, and afterwards opens a copy of each database with a plain PostgreSQL.
  Its first version failed that check: `ALTER SEQUENCE` replaces a file, and a commit that deletes a file flushes the WAL. That statement now comes earlier.

To interrupt the migration's transaction at a known point, the test needs a lock before the member's own first connection. `post_auth_delay` puts that connection to sleep, the
test's own overrides the setting, and `pg_reload_conf()` ends the sleep. The product needs no hook for it.
