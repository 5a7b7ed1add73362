# `SKIP LOCKED` can pay a round trip for each row that it skips

**State:** open

**Found by:** an independent benchmark of selling patterns. It is one half of K51, whose [other half](skip-locked-gives-up-among-equal-rows.md) is mended.

**How it showed.** With 24 workers that each took 20 rows at REPEATABLE READ, half finished nothing in 4 s. A holder committed while they skipped its rows, so they got `40001` and began again.

**Cause.** Only the lock manager knows that a row is held on another member, and a row is asked about only when the executor comes to it.

**Test.** `open::row_waits::skip_locked_passes_many_rows_of_a_filtered_scan_in_a_few_round_trips`.

**Mended in part.** [A search](../skip-locked-search.md) asks about many rows at once. It fetches more of them than its `LIMIT` lacks only from a sort or a plain scan without a filter, since [a query could tell](rows-fetched-ahead.md) otherwise.
So `LIMIT 1` over a filter or a join still asks for each row. So do `FOR KEY SHARE`, a table without a primary key, and a plan that is not read ahead at all.

**Seen again,** on three members, for 10 s on a busy machine. The eight workers of one member took 115 to 130 batches each, and the sixteen on the others 0 to 2. No statement outlasted its `statement_timeout` of 1 s, though none reached it either.
That reruns share the timeout [has its own test](reruns-restart-the-timeout.md).

**Considered, and not built.** A first statement could pass over rows that have changed since its snapshot, and run again with a newer one and its locks in hand. But passing over them
[reported free seats as taken](skip-locked-skips-changed-rows.md), unless each is rechecked as at READ COMMITTED. A place helps no loser, since it wants other rows at each try.
