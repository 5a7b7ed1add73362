# A range that is reserved through two connections can hold numbers that were drawn

**State:** mended

**Scripts:** none; what is left of [this](range-reserved-by-a-maximum.md)

**How it shows.** Clients take turns by a lock that the drawing session does not hold. One calls `nextval`, within a second of draws through another member, and sends its `setval`
through another connection, as a pool may. The range holds numbers that the other member gave out. [Most of that is mended](range-reserved-through-a-pool.md) if both connections go to one member. What is left:

- The `setval` goes to another member, as in 12 ranges of 12.
- It comes over five seconds after the value was told. A client that repeats only the refused `setval` got its range at the eleventh try.
- By reading: its transaction holds a table lock, or the drawing session ran `DISCARD SEQUENCES`, as some pools do. A plain `INSERT` drew the value and only another connection read it back.
  A change of the sequence committed between the two calls. Or the client fills its range first and then sets the sequence to the table's maximum.

**Cause.** The check needs the session that was told the value. Any other sends a `setval` to a constant, just as an operator or `pg_restore` does, and theirs must succeed.
So only the draw could prevent it, by never coming from an overtaken lease.

**No rule at the `setval` can mend it.** Member 1 has leased 33 to 64, and member 2 has since given out 65 to 104. These two runs go on from there:

| | A reservation | An operator |
|---|---|---|
| Connection A, member 1 | `SELECT nextval('s')` gives 41, the start of a range | The same statement gives 41, a ticket's number. Sales end. |
| Connection B, any member, after any time | `SELECT setval('s', 1041)`, again after each `40001` | The same, since 1041 is where numbers are to go on |
| Then | The client sells 41 to 1041 | Nothing |
| The right answer | Never success, or 65 to 104 are sold twice | Success at some try, as on PostgreSQL |

Up to the answer, every member gets the same bytes at the same times in both. So even a member that knew all that the others know must answer both alike. It can only choose for how long to refuse.
And it does not know as much. If member 1 dies after its answer, the others cannot tell whether it gave out 41, since a draw is in no log. They would have to refuse an operator whenever a lease that was overtaken
may have had values left. Asking every member at each `setval` was not built: it would wait for the slowest, and leave both cases open.

This does not show that no fix is possible at the draw. Both attempts there failed on their cost.

**Tried.** Each transaction that may tell its client a value took the newest lease for its first draw. That failed in two ways, on three members with four clients each:

- A member that was 40 ms away had not yet heard of the newer lease, and 12 ranges of 12 still held sold numbers. Each draw would need a barrier as well.
- Members then race for a lease with every `INSERT ... RETURNING`, and the farthest always loses. One that was 5 ms away fell from 203 sales a second to 0.2. The others lost 60%.

**Tried again**, with both causes removed, for a plain `SELECT nextval(...)` only. A transaction's first draw passed a barrier, and a member without the newest lease queued for the next in the lock table.
On a busy machine, with three members and four clients each:

- Ranges that began with that statement were safe, 36 of 36, where 34 had held sold numbers. Those that began with `INSERT ... RETURNING` still held them, 36 of 36.
- Sales that draw so fell from 1,900 a second to 245. A member that was 5 ms away fell from 176 to 13.
- The healthy members waited in that queue for one that was far or frozen, for up to 0.95 s where it had been 0.17 s.

It was not kept: it mends one form only, and makes sales wait for the slowest member. A whole fix would have to order every draw that a client can learn of through the log, without a lock.

**An independent tester** found the argument sound for what it claims: no rule at the `setval` both refuses every such range and lets an operator's unchanged `setval` succeed in the end. It does not exclude a fix at the draw, or one that refuses operators for good.
The changed test is as strict: only the member differs, its steps still show the bug (3 of 3), and its former case, which got `40001` in 3 of 3, is now required to by an ordinary test.

**Fix.** A sequence has [one counter](../sequences.md#one-counter), so no draw is ever overtaken. The test is now `data::sequences_ranges::a_range_is_reserved_through_another_member_than_drew_its_first_value`.
