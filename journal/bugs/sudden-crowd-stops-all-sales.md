# A sudden crowd at one row stops all sales

**State:** mended

**Scripts:** `under-load/sudden-crowd-at-one-row-stops-all-sales.py`

**Found by:** an independent test of the default mode under load, at `a630f14d`.

**How it showed.** 600 clients each sent one `UPDATE` of one row, at once. No member sold anything for 112 s, and all stayed `online`. `interlock.locks` had 430 waiters, one place and no holder.

**Cause.** The row was not yet known to be hot, so its waiters took all backends. A loser was run again, and got the row's place before it asked for a backend. It waited for the pool, and the
pool waited for it, until the place expired after 2 s or more. Then the next loser did the same.

**Fix.** A transaction gets its backend first. `Precedence::take` is the gateway's one way to take a place, a batch's fence or its tables, and it needs a lease. This is all that a client could hold in the pool's queue:

| It held | Its waiters | Now |
|---|---|---|
| A place, for itself or for a convoy | Have backends | It is taken with a backend in hand. A convoy that runs again takes it again. |
| Closed tables | Have backends | Likewise |
| A batch's fence | Count as commits in flight, which the pool limits too | Likewise |
| A turn | Have no backend, and no commit in flight, so there is no cycle | It still comes first, since it is what keeps a crowd out of the backends. Its 40 to 320 ms run on in the pool's queue. |
| A convoy's turn | The same | It had no limit of its own there, and now has that one. |
| A relay's turn, and its runners' commits in flight | The same, but the runners can be what fills the pool | It waits 250 ms for a backend, and then its runners commit alone. |
| The row locks of a transaction that leaves a lane | Have backends | It cannot give them up, so it may use the spare backends that a Parse may. If such holders have taken all of those and wait for one more, the pool evicts after 5 s, as before. |

Other locks of transactions, and those of sessions, come with a backend that is kept. Those of a write set, and its fence, end with its verdict, which needs none.

**Test.** `transactions::precedence` fills a pool of four, and looks at what a queued client holds. Four of its tests fail without the fix, one of them with a lane. The fifth is for the eviction of one that waits with a backend in hand.
The parts of convoys and relays have no test of their own.

Five members with 96 backends each, on a busy machine, in a debug build. Each got 500 buyers a second for one row, for 3 s. Ten other clients sold about 400 a second before that. Single runs:

| The crowd sends | Served after 30 s, of 7,500 | Others' sales a second |
|---|---|---|
| One statement, before | 22 | 0 |
| One statement | 3,852 | 139 at worst, 300 in the end |
| A block with an insert and the update | All, in 20 s | 238 at worst, 420 from the third second |

The script's crowd of 450 is served in full, and the others keep their rate.

**Not mended by this.** Sales that begin with the very statement that the crowd begins with are predicted to want its row, and queue for its turns. They fell to about one a second until the crowd was served.
That is a fault of the prediction, not of the pool. And a member whose pool is full for another reason still uses up a turn's time for each of its buyers.

**Cost.** One that waits for a place now occupies a backend, as it would at the row itself. The pool takes that back like a stalled transaction's, and the client loses nothing but the place. No format or protocol changes.

**Tried and failed.** Only on paper:

- Backends in reserve for the holders of places. A holder may go on to wait for another row, so any reserve can fill, and the cycle is back.
- Giving the place up when the pool is full. In a lasting overload its transaction would never have one, and starve.
- Giving the turn up when the pool is full. The member's whole queue for the row would move into the pool's, ahead of all other sales.
