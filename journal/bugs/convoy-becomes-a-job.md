# A convoy that became a job showed its riders a state that never was

**State:** mended

**Scripts:** none

**Found by** an independent tester of the core.

**How it showed.** With default settings and no fault, 24 clients sold 250 tickets at a time on one busy row, and read a fare. Of 2,210 committed sales, 553 saw an older fare than a reader had seen with fewer sales.

**Cause.** What followers read is checked once. For a job that is when it is prepared, and its reservation does not hold those checks. So the fare could change before the job's commit.

**Fix.** A convoy is never a job. The rider that would make it one is unfit, and runs alone. The hand-off asks again.

**Test.** `transactions::hot_rows::riders_that_add_up_to_a_job_see_a_prefix_of_the_log`.

**Cost.** Such transactions take turns instead of riding together. That was not measured.

**Rejected.** Reserving the checks would turn away the writers of whatever a follower had read.

**Independent attack.** The finder's load ran with 120, 250, 1,500 and 6,000 tickets a sale, without faults. None of 6,971 committed sales saw a state that contradicted any of 14,827 reads.
