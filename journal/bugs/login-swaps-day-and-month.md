# A login with `DateStyle=ISO` read dates otherwise than PostgreSQL

**State:** mended

**Scripts:** `login-swaps-day-and-month.py`

**Found by** an independent test of clients.

**How it showed.** The role had `ISO, DMY`. PostgreSQL read `01/02/2027` as 2 January, and the group as 1 February.

**Cause.** We applied the role's settings before the startup packet's. PostgreSQL does the reverse, and a partial `DateStyle` merges with the one in force.

**Fix.** PostgreSQL's order (`session/startup.rs`).

**Test.** `clients::logins::a_partial_date_style_takes_the_rest_from_the_server_and_not_from_the_role`.

**Cost.** A program that relied on the old order must name its own. The changelog has the step.
