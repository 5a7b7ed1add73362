# With several links down, a member that others reach stays out of service

**State:** open

**How it shows.** Of four members, 1 and 2 cannot reach each other, and neither can 3 and 4. Whoever leads, one member refuses its clients until a link is back. The other three sell.

**Cause.** Entries are not relayed, and [the lead moves](cut-from-the-leader-alone.md) only to a member that is in touch with all.

**Tried.** Nothing. It takes a relay for the log, for proposals and for locks.

**Test.** `open::slow_members::all_members_serve_although_cuts_leave_none_in_touch_with_all`.

**What to avoid.** Give clients the addresses of all members, and mend a link that the `warning` of a status names.
