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
