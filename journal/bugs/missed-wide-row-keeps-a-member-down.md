# A member that has too little memory for a row that it missed stays down

**State:** mended

**Found by** an independent tester of [the mend for failed allocations](failed-allocation-crashes-a-member.md).

**How it showed.** A member that may allocate 256 MB is away while a row of 70 MB commits. On its return it stops with "too little memory", again and again. The others go on.

**Cause.** A member that is present votes against such a commit. One that was away must apply it.

<<<<<<< HEAD
**Fix** (K44). After three such failures the member fetches the database, which copies files and needs little memory.
||||||| 0ccf38f7 (Keep the unreleased features in the history)
**Not tried.** Fetching the database after the second failure at one position, which copies files and needs little memory.
=======
**Fix.** It fetches the database, which copies files and needs little memory. It does so after three failures at one position, and once those have lasted as long as a transfer would take.
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)

<<<<<<< HEAD
**Test.** `faults::memory::a_member_that_cannot_hold_a_row_that_it_has_missed_fetches_the_database`.
||||||| 0ccf38f7 (Keep the unreleased features in the history)
**Test.** `open::recovery::a_member_that_cannot_hold_a_row_that_it_has_missed_fetches_the_database`.
=======
**Rejected.** Three failures alone, as for other troubles with applying. They come within seconds, so a program that borrows the memory for a minute would cost a sound database of 800 GB. Waiting as long as the
remedy takes is at worst twice as slow as the best choice.
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)

<<<<<<< HEAD
**Cost.** A transfer, even if more memory would soon have come free.
||||||| 0ccf38f7 (Keep the unreleased features in the history)
## What to avoid

Give all members the same memory. Give this one more, or empty its data directory.
=======
**Cost.** At 800 GB the member waits for 70 minutes first. An operator who knows better gives it more memory, or empties its data directory.

**Test.** `faults::memory::a_member_that_cannot_hold_a_row_that_it_has_missed_fetches_the_database`. It has the open test's steps, and now demands the row.
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
