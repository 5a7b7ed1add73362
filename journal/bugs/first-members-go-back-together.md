# Old disks of all the first members, put back together, serve as the group that they remember

**State:** open

**Scripts:** none.

**How it showed.** A group grew from two members to five. Both of the first got disks from that time, and started out of reach of the others. They answered from old data.

**Mended.** Two voters that both know their disks to be copies, old or damaged now wait for word from others, or for `interlock vouch` on one of them. The tests are
`faults::forks::two_copies_from_when_the_group_had_two_members_…` and `a_group_of_two_that_is_moved_by_copying_…`. The cost is that `vouch`, when a group of two is moved by copying.

**Why the rest stays.** Snapshots are bit for bit a group that has lost power, which must resume once all its members are back. Copies of three or four first
members, in a group that has since grown to seven or nine, are likewise a whole group that was moved by copying.

**Test.** `open::disks::two_snapshots_from_when_the_group_had_two_members_serve_together`.

## What to avoid

Once a group has grown, delete the copies and snapshots of its members from before. Never restore several members at once: empty their directories instead.
