# The feed dropped an outbox's events, and stopped subscribers

**State:** mended

**Scripts:** `feed-drops-an-outbox-event.sh`, `feed-invents-an-insert-when-seats-are-swapped.sh`, `feed-sends-a-moved-rows-insert-before-its-delete.sh`,
`feed-stops-a-subscriber-at-a-swap-of-seats.py`, `feed-inserts-a-moved-row-before-it-deletes-it.py`

**Found by:** an operator's trial of the feed, and two independent reviews.

**How it showed.** A row that one transaction inserted and deleted never came. A swap of unique values came as a delete and an insert, so a subscriber without deletes stopped
on a duplicate key. A row that moved to an earlier partition came as an insert and then a delete. Under `publish_via_partition_root`, a truncation of all partitions by name emptied the subscriber's root.

**Cause.** The feed recorded what appliers write, which is each row's net effect, table by table. What the client had done was guessed from that.

**Fix.** While there is a slot, a write set also has its history, and the feed records that. [The journal of the feed](../change-feed.md#histories) has the options.

**Test.** `feed::random`, `feed::histories`, and the last stories about `trip` and `coded` in `feed::formats`.

**Cost.** A change of format 10, before its release. With a slot, a write set holds each written row once more, whole. Without one, it has one more claim, of 10 bytes.
A transaction whose rows were encoded before the group's first slot, and that commits after it, gets `40001`. No speed was measured.
