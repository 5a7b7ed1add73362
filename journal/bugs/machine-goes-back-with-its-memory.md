# A machine that goes back in time with its memory can vote with an old log, and a sale can be lost

**State:** open

**Scripts:** none.

**How it showed.** A machine is saved with its memory. Its member acknowledges a sale with one other member. The saved machine is resumed
while that other is down. Its disk matches its witness, so it votes, and the sale is lost.

**Mended.** This entry used to say that the others could not know. They can, if they saw the member run on after it was saved. So its [generation](disk-left-behind-votes.md) now also
rises every five seconds while its log grows, and it tells the others once that is on its disk. The resumed machine's connections are out of step, so it is greeted anew, hears
of its own future, and starts again as incomplete. The test is `faults::forks::a_machine_that_goes_back_with_its_memory_does_not_vote_with_one_that_saw_it_run_on`.

**Cost.** While commits go on, each member replaces and flushes one small file every five seconds for each member. The protocol's version is the same: an older member drops the note.

**What stays.** Nobody in the new quorum has heard of the member's later life: they were down or cut off from about the time of the save, or the machine goes back by seconds.

**Why no member can mend that.** Take members A, B and C, of which C has been down since B was saved.

1. B is paused, A dies, B goes on, and C starts. Nothing was sold meanwhile.
2. B runs on and sells a seat with A. Then A dies, the saved B is resumed for as late a time, and C starts.

B and C have the same memory, disks, clocks and messages in both runs, so they act alike. In the first, one dead server must not stop sales (promise 1, and D42 in
[the list](../../docs/promises.md)). So they sell in the second too. Only a hypervisor could tell the runs apart, by a VM generation ID. Linux reports a change of it after the
member is already running again, and we have no such machine to test on.

**Test.** `open::unnoticed::a_machine_that_goes_back_with_its_memory_loses_a_sale`. It moves the member by copying, and so carries the last generation that C can know back with the disk.
`two_snapshots_from_before_a_group_outgrew_its_size_serve_together` shows the same loss for disks alone, in a group that has grown beyond its size.

**Independent attack.** The argument holds. Distrusting every member that was paused would stop sales in the first run, and a resumed machine's clock need not show a pause.
No member heard falsely of its own future under [kills and power cuts](crash-during-a-rewrite-discards-the-database.md). By reading, no commit waits for the new flushes.

**Checked before it became a limit,** by someone who wrote none of the above. The argument holds. Its premises are that a majority may commit, and that a majority which was only paused must go on. Both are the customer's.
Everything that B stored or remembered of the sale goes back with it, and C never heard of it. Five members are no different: the sale is on B and two who die, and the other two were down. We tried three ways round it.

- *Evidence that the members could leave.* It must be on a machine that outlives the sale and is in the new quorum. Only B is in both quorums. A third copy of each commit would mean that one dead server of three stops sales.
- *Clocks.* "A resumed machine's clock need not show a pause" is too quick. Either B's clock jumps, or it is behind C's, so a long gap can be seen. But the first run has the same gap. To act on it would make every paused member a suspect,
  which cannot be cleared while another of three is dead. It would also miss a machine that goes back by less than the clocks may differ.
- *The VM generation ID* comes from outside the machine, and not every hypervisor gives one.

The test still loses the sale, and now asserts that it does.

## What to avoid

Never resume a saved machine with its memory; boot it.

## A later look (K9, K10, K11)

A disk that stays behind (K10) differs from a resumed machine, since its member *starts* elsewhere before it sells, and can be made to wait there. [That is mended](disk-left-behind-votes.md).
The same cure for K9 would have each commit wait until most *other* voters know that B has run on. With three members that is all three, so one dead server would stop sales.

**A group that outgrows its size (K11) has no fix either.** Take snapshots of a whole group of N, and two runs. In one the power fails at that moment, and all boot later. In the other the group grows and sells, and the snapshots boot at that
same time, out of reach of the newcomers. Disks, settings, clocks and messages are equal, since all that growth writes comes after the snapshots. The first run must resume, because all its members are up. So the second does.
Only a ban on growing beyond the size would end it, and groups that follow the guide do grow.
