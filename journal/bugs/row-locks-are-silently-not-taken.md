# Past a limit, `SELECT ... FOR` took no lock in the group and did not say so

**State:** mended

**Scripts:** `core-row-locks-are-silently-not-taken.py`

**Found by** an independent tester of the core.

**How it showed.** A statement locked over 32,768 rows, or over 8,192 `FOR KEY SHARE`, and the rest were free on other members. Once a member's transactions held 262,144 locks, none of its clients got any, even for one row.
Two clients were told that they held a row. At most one committed, but work outside the transaction could be done twice.

**Cause.** Locks were only advice, so a statement that had too many went on under its claims. A client may rely on `SELECT ... FOR` and never commit.

**Fix.** `SELECT ... FOR` asks for every row, with locking on or off, and gets `53200` if the lock table refuses one. A transaction may have 262,144 locks and a member 524,288, and any transaction gets 256 whatever the others have.
Under `LOCK TABLE` in `EXCLUSIVE` mode or above, nobody else can lock rows, and there is no limit. Writes and the checks of foreign keys keep their [documented limits](../../docs/applications.md#locking-for-programs-that-never-retry).

An independent tester found two faults in that fix, and both are mended.

- Those locks used up the 32,768 of the transaction's writes, so with locking on an update of 65 rows then locked its table (`rl-small-update-locks-its-whole-table.py`). They are now counted apart.
- Past 8,192 rows without a key, equal rows shared one lock (`rl-equal-rows-are-still-silently-not-locked.py`). Each that is selected now gets a number. The time for that grows with the square of the number of rows that are equal.

**Test.** `transactions::lock_limits`, and the proxy's `a_small_transaction_is_not_folded_on_a_member_whose_share_is_taken`.

**Cost.** A transaction that locks over 262,144 rows now fails, which PostgreSQL's users rarely do. One with over 32,768 is slower, and the lock table may take twice the memory. With locking on, a bulk `SELECT ... FOR` no longer locks its whole table.

**Tried and failed.** Nothing. To lock the table instead would have stopped the sales of its other rows, and had two bulk readers `FOR SHARE` deadlock.

**Independent attack.** A tester filled a member's 524,288 locks: one-row sales went on with pauses under a second, a client with 201 rows got them and one with 401 got `53200`, and holders of 524,000 locks kept them through a leader's kill. Past 8,192 rows of a table without a key, equal rows were still returned unlocked (`rl-equal-rows-are-still-silently-not-locked.py`). With locking on, the fix let 33,000 selected rows use up the writes' allowance, so that an update of 100 rows locked its whole table and an insert of 100 got `40001` (`rl-small-update-locks-its-whole-table.py`).
Both are mended since.

**Independent attack.** Both scripts now pass, and of 20,000 and 100,000 equal rows that were locked, a rival's `NOWAIT` was refused and the holder then deleted them all. Locking 100,000 equal rows took 31 s where it took under 2 s (`last-equal-rows-lock-in-square-time.py`), and as many unequal rows without a key take 10 s or more, against 3 s before the first fix.
