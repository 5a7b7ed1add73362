# A machine that goes back in time with its memory votes with an old log, and a sale can be lost

**State:** open

**Scripts:** none.

**How it showed.** A machine is saved with its memory. Its member acknowledges a sale with one other member. The saved machine is resumed
while that other is down. Its disk matches its witness, so it votes, and the sale is lost.

**Why there is no fix.** The old machine, and the members that missed the sale, are bit for bit as they would be if that member had only been stopped or paused. A
member that waited here would have to wait after every restart and pause, and one dead server would then stop sales. An expiry of the witness only shortens the window, by a clock that goes back too.

**Independent attack.** That argument was also made for a member that has moved, and was wrong there: [that is mended](disk-left-behind-votes.md), and with it a saved
machine that has rebooted since. It holds where the member has not been a suspect since it was saved, or nobody in the new quorum has heard of that. The test
moved the member by copying, so it now carries the generation back with the disk.

**Test.** `open::disks::a_machine_that_goes_back_with_its_memory_loses_a_sale`.

**Judgement of that change.** It is fair. The copy began a generation that a resumed machine would not have, so the old test showed a case that is mended now and has
its own test. The assertion is the same, and the bug showed in 8 runs of 8.

## What to avoid

Never resume a saved machine with its memory; boot it. When a member moves, empty its old data directory, or reboot the old machine.
