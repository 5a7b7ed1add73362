# Loads of different rows are taken for a deadlock

**State:** mended

**Found by:** five concurrent `INSERT ... SELECT` of 500,000 rows each into one table, through five members. Some got `40P01` in 3 of 5 tries.

**Cause.** The graph of waits had all of PostgreSQL's locks, even the one for adding a page to a file. The jobs' workers take that in turn. So at almost any moment one job waited for a second on one member,
and the second for the first on another. A job that is seen in a cycle for 2 s is aborted.

**Fix.** The graph leaves out the locks whose holder waits for no transaction: those on a file's end, on a page, and on the database's frozen ids. That on a speculative insert stays, since an index's function may wait under it.

**Wrong guess.** That a load which reserves its whole table waited for the other loads' weak locks. These loads are too small to do that.

**Test.** `data::large::loads_that_extend_one_table_are_not_in_the_graph_of_waits` failed 4 runs of 4 before.
The five loads were also run again, five times, on four overloaded cores. None of the 25 got `40P01`. One got `25006`, because its member was lagging.
