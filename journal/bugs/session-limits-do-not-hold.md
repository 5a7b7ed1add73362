# `CONNECTION LIMIT` counts on each member, and `idle_session_timeout` is ignored

**State:** open

**Scripts:** none. It was a documented difference.

**How it showed.** A role with a limit of one logged in on two members. A session outlasted its timeout.

**Cause.** Each gateway counts its own clients. An idle client has no backend, whose timer would end it.

**Fix.** None was tried: the first needs a count for the whole group, and the second a timer in the gateway. No query gets a wrong answer.

**Test.** `open::sessions`.

**Cost.** None.

**What to avoid.** Divide a role's limit by the number of members, and let your pool close idle connections.
