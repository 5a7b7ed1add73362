# Other trains queue behind a crowd

**State:** mended

**Scripts:** `under-load/other-trains-queue-for-a-hot-seat-map.py`

**Found by:** an independent test of the default mode under load, at `a630f14d`.

**How it showed.** Beside a crowd of 600 for one train, other trains fell from 114 sales a second to 7.

**Cause.** A statement's shape predicted a row once three commits in four had written it. All sales had that shape, and so had its constants.

**Fix.** A transaction is not predicted if it lacks a value that nearly all of the row's writers have. [The surge](../surge.md) has the options and the figures.

**Test.** `hot::heat::tests::a_crowd_for_one_train_draws_no_sale_of_another_into_its_queue`, and three beside it.

**Cost.** For each such value, up to one writer in 16 goes without a turn until it has lost once. No format or protocol changes.
