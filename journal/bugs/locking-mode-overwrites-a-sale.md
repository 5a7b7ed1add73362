# With `interlock.locking`, a stale save overwrites a sale

**State:** a limit

**Scripts:** none (K19, K20)

**Found by** an independent review of the documents and the journal.

**How it shows.** Both writers of a row commit, as on PostgreSQL, against promise 2. pretix once sold 21 tickets of 20 in that mode.

**Cause.** The mode exists for programs that never retry.

**Considered.** To fail the second writer is the default mode.

**Why no fix is possible.** An independent reading completed and checked this. Ann reads a row, Bob commits a change to it, and Ann writes it. [B3](../../docs/promises.md) says that she fails, and D30 and D34 that she commits. Each way out drops one of them:

- To fail only a writer that has read the row gives `40001` to every ORM's `save()`, and the mode is for those programs.
- To have plain reads lock their rows makes Bob wait, and two such saves deadlock. One of them fails again.
- The server cannot merge the two, since it sees only Ann's constant.

**Who is affected,** on a group of three at `101aaba1`. With the switch off, nobody. `SET`, `set_config`, both forms of `ALTER ROLE`, a function's clause and a startup option were all refused, and each stale save got `40001`. Another role than the owner could not alter the database.

**With it on, every client of that database is affected, whether it asked or not.** A stale save overwrote the sale of a session that began before the switch, and that of a REPEATABLE READ transaction. Those two still got `40001` for stale saves of their own.
A session with `interlock.optimistic` on did not, since that setting is then ignored. One that began with the switch on went on overwriting after it was turned off.

**Test.** `open::modes::with_locking_on_a_stale_save_overwrites_no_sale`.
