# A machine that goes back in time with its memory votes with an old log, and a sale can be lost

**State:** open

**Scripts:** none.

**How it showed.** A member moves to another machine, or its machine is saved with its memory. It acknowledges a sale with one other member. The old machine is started again
while that other is down. Its disk matches its witness, so it votes, and the sale is lost.

**Why there is no fix.** The old machine, and the members that missed the sale, are bit for bit as they would be if that member had only been stopped or paused. A
member that waited here would have to wait after every restart and pause, and one dead server would then stop sales. An expiry of the witness only shortens the window, by a clock that goes back too.

**Test.** `open::disks::a_machine_that_goes_back_with_its_memory_loses_a_sale`.

## What to avoid

Never resume a saved machine with its memory; boot it. When a member moves, empty its old data directory, or reboot the old machine.
