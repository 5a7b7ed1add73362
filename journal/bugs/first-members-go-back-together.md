# Old disks of all the first members, put back together, serve as the group that they remember

**State:** open

**Scripts:** none.

**How it showed.** A group grew from two members to five. Both of the first got disks from that time, and started out of reach of the others. They answered from old data.

**Mended.** Two voters that both know their disks to be copies, old or damaged now wait for word from others, or for `interlock vouch` on one of them. The tests are
`faults::forks::two_copies_from_when_the_group_had_two_members_…` and `a_group_of_two_that_is_moved_by_copying_…`. The cost is that `vouch`, when a group of two is moved by copying.

**Why the rest stays.** Take snapshots of all members at one moment, and two runs.

1. The power fails on all at that moment. They boot later, and nobody ever joined.
2. The group grows, and sells. The snapshots boot at that same time, and no message of the later members reaches them.

They have the same disks and clocks in both, and hear only each other. In the first they must resume without an operator (promise 1, and D41 in [the list](../../docs/promises.md)), so they
serve in the second. Nothing that a join writes can help, since it comes after the snapshots. Nor can generations: only the later members know the higher ones.
Copies of three or four first members, in a group that has since grown to seven or nine, are likewise a whole group that was moved by copying.

**Test.** `open::disks::two_snapshots_from_when_the_group_had_two_members_serve_together`.

**Independent attack.** For snapshots the argument holds. For copies of three or four members it is a choice, since those know that they are copies, and could wait as two do.
That was tried, and undone: a group of three whose disks were all moved then no longer resumes on `interlock accept-copy`, which two tests and the manual promise.

## What to avoid

Once a group has grown, delete the copies and snapshots of its members from before. Never restore several members at once: empty their directories instead.
