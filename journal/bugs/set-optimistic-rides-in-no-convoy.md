# After `SET interlock.optimistic`, no sale rides in a convoy

**State:** mended

**Scripts:** `optimistic-sales-ride-in-no-convoy.py`

**Found by** an independent test of the fix that kept all other transactions out of convoys.

**How it showed.** A hot row sold half as much as with the same setting in the startup packet.

**Cause.** A session's report compared the setting with `on`, and one that was `SET` travels as `true`.

**Fix.** It accepts both.

**Test.** `transactions::hot_rows::a_session_that_has_set_itself_optimistic_rides_in_convoys`.

**Cost.** None.
