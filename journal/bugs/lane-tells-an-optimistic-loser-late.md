# A lane tells an optimistic loser only at its `COMMIT`

**State:** mended

**Found by** a review of lanes.

**How it showed.** A rival committed a row that an optimistic transaction had written in a lane. That one's later statements all succeeded, and its `COMMIT` failed. In a backend the applier rolls it back, and its next statement fails.

**Cause.** An applier meets nothing in the heap, since a lane writes nothing there.

**Fix.** Each later statement looks at the rows that the transaction has replaced and the keys that it has brought in, in the tables that have changed since its snapshot. If a rival has committed one, it falls back, and the takeover fails with `40001`.

**Cost.** A look at a page for each earlier update, and a search of each unique index for each earlier insert.

**What remains.** Two optimistic writers of a row on one member do not wait for each other in a lane. If the loser sends no statement after the winner's commit, its `COMMIT` fails, as between members.

**Test.** `transactions::lane_answers::an_optimistic_loser_is_told_at_its_next_statement`.
