# Sales stop until a transfer is whole, if another member dies during it

**State:** open

**Scripts:** `majority-waits-for-a-whole-transfer.py`

**How it showed.** One of three members was away for longer than the log reaches, and fetched the database. Another died. No sale committed until the copy was whole, which for 800 GB takes 70 minutes.

**Cause.** Promise 1 says that a commit is on a majority, *each with a database to apply it to*. Here only one running member has one.

**Why it is not mended.** No code was tried, because counting the recipient's log breaks that promise as it is worded. It is also unsafe as logs are trimmed today. Say A gives to C, and B is dead.
A and C commit entry x. C is cut off, and A trims its log past x, or C's next attempt restarts its log at a later checkpoint. Now only A's disk holds x, and the loss of one disk loses it.
A cure must pin the logs of both at the last entry that a majority with databases holds, for as long as the transfer lasts, with no bound on their size, and needs a new model and a new promise.

**Test.** `open::recovery::a_majority_sells_while_one_of_it_fetches_the_database`, which is expected to fail.

## What to avoid

Run five members, of which one may fetch a database while another is dead. Ask `interlock can-stop` before any stop. Set `log_retention` so that a member that is away
for a usual repair catches up from the log.
