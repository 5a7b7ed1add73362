# A range that was reserved under a lock held numbers that had been drawn

**State:** mended

**Scripts:** `reserved-range-repeats-numbers-that-were-drawn.py`

**How it showed.** Under a session's advisory lock, `nextval` and then `setval` in a second transaction repeated 101 of 700 numbers. Under a row's lock one transaction did the same.

**Cause.** `nextval` answered from an old lease, below what other members had drawn. The check in `setval` knew only its own transaction's last draw, and only advisory locks.

**Fix.** Under a session's advisory lock, a transaction's first draw comes from the newest lease. The check in `setval` covers every sequence that the transaction drew from,
and any transaction that has written or locked a row.

**Test.** `data::sequences::a_range_that_is_reserved_in_two_steps_…`.

**Cost.** Under such a lock, a first draw costs a commit whenever another member has leased since.

**Rejected.** Failing the later `setval`: the gateway would run that statement again, with the old number still in it.

**Independent attack.** The script passes. Under a lock that the session does not hold, the range was still unsafe: [see there](range-reserved-under-another-connections-lock.md).
