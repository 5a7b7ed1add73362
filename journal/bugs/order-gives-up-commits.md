# An operator's order gives up acknowledged commits

**State:** a limit

**Scripts:** none (K13, K14, K69)

**Found by** an independent review of the documents and the journal.

**How it shows.** A wrong `vouch`, `void --accept-loss`, `accept-copy`, `recover` or a false `disk_never_rolled_back` loses sales. `interlock.outcome()` then says `unknown`.

**Cause.** The members that could tell are out of reach.

**Mended in part.** [No order is carried out while the members in reach can see a way without loss](order-loses-commits-needlessly.md).

**Why the rest has no fix.** Take two runs that differ only in whether a sale was acknowledged by the absent members and by a disk that has since gone back. Those in reach have the same disks and messages in both, so an order does the same in both.
In the first it must work, or that outage would never end. `disk_never_rolled_back` is the same word given in advance: after a reboot a snapshot of the volume equals a disk that lost power at that moment. A member that saw it run on for
five seconds more still exposes it, by its generation. With `void` the commit is in the log, and what cannot be known is whether a client was told of it.

**Test.** `open::unnoticed`: `a_commit_that_a_wrong_vouch_lost_is_not_called_aborted` and `a_disk_that_is_rolled_back_against_its_setting_loses_a_sale`.

**Independent attack.** `recover` missed a running member whose address had changed, and took one of another build for gone. Each lost or doubled a sale. [Both are mended](recover-takes-a-running-member-for-gone.md).
