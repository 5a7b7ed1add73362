# Snapshots of all the first members, put back together, serve as the group that they remember

**State:** mended

**Scripts:** none.

**How it showed.** A group grew from two members to five. Both of the first got disks from that time, and started out of reach of the others. They answered from old data.

**Mended.** Two, three or four voters that all know their disks to be copies, old or damaged now wait for word from others, or for `interlock vouch` on one of them. More than four are no minority of any group.
`interlock accept-copy` counts as that word, so a group whose disks were all copied after a crash still needs just that one command. Its member stays a suspect, and the election takes everyone. The tests are
`faults::forks::two_copies_from_when_the_group_had_two_members_…`, `three_copies_from_before_another_joined_…` and the two of `a_group_of_…_that_is_moved_by_copying_…`.

**Cost.** One `vouch`, when a whole group of up to four is shut down and moved by copying, or when all its logs are damaged. Three or four need none if a log still matches its witness, as after a move within one machine.

**Why we thought that the rest must stay.** Take snapshots of all members at one moment, and two runs.

1. The power fails on all at that moment. They boot later, and nobody ever joined.
2. The group grows, and sells. The snapshots boot at that same time, and no message of the later members reaches them.

They have the same disks and clocks in both, and hear only each other. In the first they must resume without an operator (promise 1, and D41 in [the list](../../docs/promises.md)), so they
serve in the second. Nothing that a join writes can help, since it comes after the snapshots. Nor can generations: only the later members know the higher ones.

**Fix.** [A group now knows its size](../group-size.md). One that is short of it waits in both runs, which amends D41.

**Test.** `faults::forming::two_snapshots_from_when_the_group_had_two_members_wait_for_the_others`, which is the open test in a group of size three, and `forming` in the simulation.

**Independent attack.** For snapshots the argument holds. For copies of three or four members it was a choice, since those know that they are copies. They now wait as two do.

**Second attack.** Groups of three and four that were moved by copying resumed with every commit after a `vouch` on the member with the shortest log. So did three after `accept-copy`, and five needed nothing.
The cost breaks no promise in the list: D41 is about power cuts, and D53 allows a status that names the command. With one empty disk [it named none](copies-do-not-hear-an-empty-member.md).
It also kept `load-starves-the-log.py` from starting its group, which it moves to other disks with `mv`. So a log that its witness knows now ends the wait: `…_moved_by_copying_within_its_machines_resumes_by_itself`.
That script starts its group again. The machine was too busy for its measure of speed. The simulation does not model this rule.
The test of the `vouch` for three now takes the witnesses away, as a move to other machines does, and asserts the same.
An independent reading found it as strict: its old setup has a test of its own, and the tests of copies from before a join are unchanged.
The simulation's `accept_copy` does what the command now does, and no assertion changed.

## What to avoid

Once a group has grown beyond its size, delete the copies and snapshots of its members from before. Never restore several members at once: empty their directories instead.
