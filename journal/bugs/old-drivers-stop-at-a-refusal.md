# asyncpg 0.27 and Postgres.js 3.4.7 cannot connect while their first host is out of service

**State:** open

**Scripts:** `asyncpg-never-gets-past-a-member-that-is-cut-off.py`

**How it showed.** With all three members listed and the first cut off, every login got `57P03`. libpq moved on.

**Cause.** These versions try their next host only after an error of the socket.

**Tried and failed.** Other answers, from a stand-in server, against asyncpg 0.27 and libpq 15:

| Answer | asyncpg moves on | libpq moves on |
|---|---|---|
| `57P03` | No | Yes |
| Close or reset after the request for TLS | Yes | No |
| Close or reset after the startup packet | No | No |

The request for TLS is the same eight bytes from both, so no answer serves both. Not listening at all would, but a member that is cut off must take logins for local reads.

Two further answers were built into the gateway, and tried on a member that was cut off. Each got its driver to the next host, and each was taken out again:

- **Two bytes to the request for TLS:** `N`, and the `R` of the next message. libpq reads them one by one, and both moved on and logged in for local reads. asyncpg takes them for an error of the socket, and moved on.
  But that is before it says what it wants, so it could no longer log in for local reads, and Postgres.js with `ssl: 'prefer'` lost the second byte and hung. It is no help with `ssl=False`, nor where the member offers TLS.
- **A reset in place of `57P03`,** for a client whose `application_name` is `postgres.js`. If all of its hosts refused, it reconnected for ever, and its query got no error. A program that names itself was not helped.

After its startup packet asyncpg 0.27 moves on for no answer, and before that packet a member cannot tell a seller from a local reader.

**Test.** `open::logins::old_asyncpg_gets_past_a_member_that_is_cut_off`, which is expected to fail.

## What to avoid

Do not rely on a list of hosts with these versions. asyncpg 0.32 and Postgres.js 4.4 move on. Otherwise put a load balancer on `/ready` in front, or have the program try each host itself.
