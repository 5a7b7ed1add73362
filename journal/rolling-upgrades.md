# Rolling upgrades

**Problem.** Members of different formats refused each other, so each upgrade stopped the group, and only a backup led back.

## Where the group's format is kept

| Option | For | Against |
|---|---|---|
| In the membership, with each consensus message naming its sender's newest format. Built in `b1fc1ab`, whose `journal/format-versions.md` has the argument. | A member without a database learns it in the handshake. The leader orders the raise against a newcomer. | It changes the consensus core, which has since gained forks, generations and a size, and which is the part that we least want to touch. |
| **A command in the log, read by the ledger** | Consensus knows nothing of it. Rules of certification can depend on it, since it is a function of the log. | An old release on an empty disk fetches the database before it learns that it is too old. The new release then uses that copy, so little is lost. |

Neither closes the last gap: a member can be taken back just after it has said what it supports. So both make that harmless, and with that the leader's ordering adds no safety.
The old build stops at the first of four signs: the label, the checkpoint, the version of our SQL objects, or the raise in the log. Until then it stores entries that it cannot read,
which is safe because consensus does not look into commands. The failure is a kind of its own. As an ordinary failure to read the log, it would have made the member give up a sound database.

## The script travels in the log

The scripts are the member's, and the ledger is the replicator's, a layer below. The command carries the text, so no table of scripts moves down, and all members run the same one even if their releases differ.
`finalize` first runs it and rolls it back, since a script that failed in the log would stop every member.

## A new group

The founding log has no room for a command, so every group begins at format 8. `init` labels the directory with the newest format, and a member whose label is ahead of its group finalizes by itself.
A first checkpoint that named the format was the other way. A member that lost it would have read the same log by older rules.

## An operator finalizes

Raising as soon as the last member is upgraded would close the way back just when the new release first carries the whole load. The price is an upgrade that is forgotten, so status says so.

## Two builds

The feature `next-release` gives `interlock-next`. In its format each command ends in a checksum, the checkpoint has another header, and there is one more view. The plain build can read none of these.
Both builds load the same extension, so a library that differs between members is not tested.
