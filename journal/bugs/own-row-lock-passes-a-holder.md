# An optimistic insert that locks its own row passes the holder of that key

**State:** mended

**Scripts:** none

**Found by** the recorder, with modes mixed and no fault, in one of 1,758 commits. A race of 7,000 plain upserts did not show it. The rival's later `FOR UPDATE` was the clue.

**How it shows.** One transaction inserts a key, and so holds it. An optimistic one inserts the same key, selects its new row `FOR UPDATE`, and commits.
The first gets `40001` at its `COMMIT`. Nothing wrong is stored, but [some libraries](knex-confirms-a-lost-commit.md) take a failed `COMMIT` for a success.

**Cause,** by reading. `Screen::is_locked_against` leaves a claim to the lock table if the writer has a lock that stands for it. But there a row's `Update` does not conflict with a `UniqueValue` on the same key.

**Fix.** The screen knows who holds each unique value, and a lock on a row excuses no writer from those.

**Test.** `transactions::yielding::a_lock_on_its_own_new_row_takes_no_writer_past_the_holder_of_that_key`.
