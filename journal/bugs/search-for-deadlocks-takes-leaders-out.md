# The search for deadlocks took each leader out

**State:** mended

**Scripts:** `search-for-deadlocks-takes-each-leader-out.py` (K269)

**Found by** an independent test of 0.2.0 at its limits.

**How it showed.** 2,500 clients waited for a row that 5,000 open sales shared. Sales of another table went from 8 ms to 370, and healthy leaders stepped aside in turn.

**Cause.** Every 400 ms the manager searched anew from each waiter, and sorted all holders for each, on the thread that certifies. By reading, four more things took a step for each pair:
the listing for `interlock.locks`, the search from a new wait, the look at a whole queue after each release, and a member's look for each waiter's request among all of its owners.

**Fix.** Waiters share their lists of blockers, in the search and in the listing. One pass finds the strongly connected components, and only those in a cycle are searched from, within a budget.
The search from a new wait has 256 steps. A queue that its holders shut is not looked at, and a member finds a request by its process id.

**Test.** In `locks/src/deadlock.rs`, `the_work_for_a_crowd_of_waiters_grows_no_faster_than_the_crowd` and `one_search_ends_the_deadlocks_of_a_crowd_whose_every_holder_wants_the_row_alone` count steps at n and 4n.
The old search took 250,000 and 4,000,000 in the first.

**Cost.** A deadlock among hundreds of holders may be found after up to 800 ms, and not at once.

**What remains.** A release still looks through a queue in which some mode has no holder in its way, such as the writers behind a bulk statement's try for all rows. That try lasts a second at most.
