# After a take-over, sequences repeated values and a consumer skipped sales

**State:** mended

**Found by** an independent test of the standby site.

**How it showed.** Two tickets had one number. A consumer that resumed from a position of the lost history never got the new commits before it.

**Cause.** The new site went on from the last ceiling and the last position that it knew.

**Fix.** The membership of a take-over is marked, and every member makes a commit of it. That moves each sequence on, and makes each slot lost. It aborts open jobs, and beats every write set that has read a sequence's page or a slot before it. [The options](../standby-site.md#what-the-lost-site-had-handed-out).

**Test.** `operations::standby::a_site_that_takes_over_repeats_no_value_of_a_sequence_and_refuses_the_old_consumers`.
