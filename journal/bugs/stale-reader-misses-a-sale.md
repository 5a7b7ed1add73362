# A client that accepts stale reads misses a sale

**State:** a limit

**Scripts:** `table-lock-passes-a-cut-off-member-and-a-number-is-sold-twice.py` (K26, and parts of K15 and K21)

**Found by** an independent review of the documents and the journal.

**How it shows.** With `local`, a client goes back in time when it fails over, and reads a table on a member that is cut off while another holds its lock. With `auto` too, a `TRUNCATE` destroys rows that an earlier `SELECT` missed.

**Cause.** Those reads pass no barrier.

**Tried.** We built a barrier for every read of `auto`. Of 1,000 reads after a sale, none was then stale, where 225 had been, and the median took 1.3 ms in place of 1.0, on loopback and a busy machine.
But that is the default under another name, and leaves nothing of what `auto` is asked for. It was not kept. [Statements that copy rows](stale-copy-commits-before-a-truncate.md) pass one.

**Why no whole fix is possible.** An independent reading completed and checked this. A member that is cut off cannot tell a group that has sold, or granted a table lock, from one that has not. A stock driver tells it nothing of what its client saw elsewhere.
So it answers from old rows or not at all, and `local` asks for the answer. To stop the majority until it is heard would break [B17](../../docs/promises.md).
With `auto`, a `SELECT` is answered before anybody knows that a `TRUNCATE` will follow. Within one transaction that gets `40001`. A session could remember its stale reads for longer, which is not built, but a pool's next connection could not.

**Who is affected,** on a group of three at `101aaba1`: only those who asked. Default, `auto` and `local` clients took turns on one member, and read after each sale on another. Three of the four default ones had left `local` by `COMMIT`, `RESET ALL` or `DISCARD ALL`.

| Stale reads | Default | `auto` | `local` | A new `local` connection |
|---|---|---|---|---|
| Behind a link of 15 ms | 0 of 48 | 45 of 48 | 45 of 48 | 0 of 12 |
| Cut off | 0 of 8: all got `57P03` | 1 of 8, and then `57P03` | 8 of 8 | 2 of 2 |

An open `local` reader on the member that was cut off held up no `LOCK TABLE`, and its own write got `25006`.

**Test.** `open::modes::a_local_reader_does_not_go_back_in_time_when_it_fails_over`.
