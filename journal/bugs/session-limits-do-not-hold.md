# `CONNECTION LIMIT` counted on each member, and `idle_session_timeout` was ignored

**State:** mended

**Scripts:** none. It was a documented difference.

**How it showed.** A role with a limit of one logged in on two members. A session outlasted its timeout, and `SHOW` gave `0` for it.

**Cause.** Each gateway counted its own clients. An idle client has no backend, whose timer would end it.

**Fix.** The login of a role that has a limit asks the other members how many of its clients they have (`shell/census.rs`). The timeout is reported with the session,
and the client's task keeps the timer. In the backend the setting has a variable of its own, on which PostgreSQL does not act.

**Tests.** `clients/limits.rs`. `the_timeouts_and_lost_rights_of_one_client_harm_no_other` had one session with both timeouts, which would now end at once. It has separate ones.

**Cost.** A round trip to the other members for each login of a role that has a limit, and half a second if one of them has just stopped answering. The members have one more kind of note, and a session's report one more field.

**By design.** The clients of a member that is out of service or does not answer do not count, so that they can fail over. A role can so exceed its limit until they leave. PostgreSQL's limit is approximate too.

**Independent attack.** Storms of up to 30 logins for six places admitted exactly six. A client that hopped between members was never refused, and all six failed over from a member that was frozen, killed or stopped.
The idle timer was compared with PostgreSQL's under `LISTEN`, locks, held cursors, pipelines and defaults of the role and the database. Two differences are mended, with `a_block_that_no_backend_has_is_ended_by_its_idle_timeout`:
the timer ran after a Close or a Parse whose Sync was still to come, and `idle_in_transaction_session_timeout` never ended a block that had no backend, so its session kept its advisory locks. The session's report has one more field for that.
Both earlier tests fail without their fix. The changed test relied on the timeout being ignored. Its other steps are as they were, and it still has a neighbour work after each of five such sessions.

A second reader noted, without trying it, that the gateway times a block that it has rolled back anew, and by the session's setting and not a `SET LOCAL`. That block is lost in any case.
