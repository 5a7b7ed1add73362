# A member that has too little memory for a row that it missed stays down

**State:** mended

**Found by** an independent tester of [the mend for failed allocations](failed-allocation-crashes-a-member.md).

**How it shows.** A member that may allocate 256 MB is away while a row of 70 MB commits. On its return it stops with "too little memory", again and again. The others go on.

**Cause.** A member that is present votes against such a commit. One that was away must apply it.

**Fix** (K44). After three such failures the member fetches the database, which copies files and needs little memory.

**Test.** `faults::memory::a_member_that_cannot_hold_a_row_that_it_has_missed_fetches_the_database`.

**Cost.** A transfer, even if more memory would soon have come free.
