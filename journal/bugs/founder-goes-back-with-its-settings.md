# A snapshot of the whole founder, from before others joined, serves alone

**State:** mended

**Scripts:** none. [The other cases](founders-old-disk.md) are mended.

**How it showed.** The founder's disk and its settings both go back to when it was alone, in a snapshot. It boots out of reach of the others, and answers from old data.

**Why we thought that it must stay.** Take a snapshot of the founder while it is alone, and two runs.

1. The power fails at that moment. The machine boots at some later time, and nobody ever joined.
2. Others join, and seats are sold. The snapshot boots at that same time, and no message of theirs reaches it.

The disk, the settings and the clock are the same, the memory is empty, and no message comes. So the member acts alike in both. In the first it must resume without an
operator, since all its members are up (promise 1, and D41 in [the list](../../docs/promises.md)). So it serves in the second. Whatever a join writes comes after the snapshot, and
the founder cannot call members whose addresses it has never known. A wait for their calls only helps if they can reach it, and then they correct it anyway.
It would take a record outside the machine, which a group of one does not have.

**Independent attack.** The argument holds: that cure would break the promise that a group resumes once all its members are back. It extends to [the first few members](first-members-go-back-together.md).
A second reading agrees. Generations that rise cannot help, since only those who joined know the higher ones.

**Fix.** The argument rests on our own promise that a group of one resumes by itself. [A group now knows its size](../group-size.md), and a founder that is one of five waits in both runs.
So does the only survivor of a forced recovery.

**Test.** `faults::forming`: `a_founder_that_goes_back_with_its_settings_waits_for_the_others`, which is the open test in a group of size five, and `the_only_survivor_of_a_forced_recovery_…`.

**Cost.** A short group needs `interlock vouch` after a power cut. A group that is founded with `--members 1` and then grows keeps the hole, as a stated limit.
