# A first shared lane, kept in the history

Commit `1e409987` holds a shared lane for optimistic transactions, in the gateway and in PostgreSQL, behind a switch. It was left out of the tree at first, and later became the start of
[the lane](lane.md) and of [its half in the gateway](lane-in-the-gateway.md).

| Three members on four busy cores, off and on | Servers' µs a sale | Sales a second |
|---|--:|--:|
| First round | 977 and 531 | 3,602 and 6,045 |
| Second | 1,221 and 577 | 2,808 and 5,553 |
| Third | 1,211 and 627 | 2,824 and 4,966 |

**Why it was left out.** It is not whole. Lanes pass the pool's limits, an idle transaction in one is never evicted, and replies are matched only by their order. It has no foreign keys, no identity keys
and no default mode. It never met a fault, and the differential fuzzer sent it only 53 of 16,000 statements.
