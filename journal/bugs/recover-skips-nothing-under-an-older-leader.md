# During an upgrade, `recover` said that sequences would skip, and they did not

**State:** mended

**Scripts:** `recover-in-a-mixed-group-repeats-numbers.py`. It is what was left of [K212](recover-repeats-values-and-positions.md).

**Found by** an independent test of the operator's tools.

**How it showed.** The order was given on an upgraded survivor, and one of 0.2.0 had the longer log. 3,000 of 3,000 ticket numbers were given out twice.

**Cause.** An order with the default number does not carry it. A leader of 0.2.0 logs a number only if the last that it has heard of an order was a take-over's message.

**Fix.** The member with the order tells it in that message to the candidate that it votes for, just before the vote and at each tick after it. Such a vote leaves the order out, since 0.2.0 would forget the number on reading it. Pre-votes still carry the order, and so does a vote for a candidate that knows of none. A member of this release does not let an order lapse that it knows to last.

**Test.** The unit tests of `consensus/src/node/recovery.rs`, one of which reads the messages by 0.2.0's rule. Only the script runs 0.2.0 itself.

**Cost.** One more message with each such vote. No new format.

**Limit.** An order that is given only on a member of 0.2.0 skips nothing if such a member leads, and its command promises nothing. The same can happen if a connection breaks between that message and the vote.

**Rejected.** To tell every order as a take-over: it would lapse, and no longer end the order of a dead member. To go by the receiver's release: greetings do not carry it.
