# A login of asyncpg 0.27 or Postgres.js 3.4.7 fails if their first host is out of service

**State:** open

**Scripts:** `asyncpg-never-gets-past-a-member-that-is-cut-off.py`

**How it showed.** With all three members listed and the first cut off, every login of asyncpg got `57P03`, and now the first does. So does the first of each connection of Postgres.js, whose next goes to the next host. libpq moves on.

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

**Mended in part.** A member that is out of service, and has turned asyncpg away, now stops listening until it is back in service, for ten seconds at most. The kernel then refuses
connections, after which every driver moves on. With the first host cut off for 35 s, 629 of 633 logins of asyncpg got in, where none did, and all 2,138 of libpq. The script passes. A member that is `stuck` keeps listening.

**Cost.** While it stays away, that member takes no new login for local reads and no cancel, and says no reason. Beside asyncpg logging in 18 times a second, 4 of 1,324 such logins got in. Sessions that it has go on, and so does `interlock inspect`.
Later versions of asyncpg cause that too, since their startup packet is the same. A login that is midway through TCP's handshake at that moment is reset. We take it that sales come before stale reads.

**Independent attack.** A stranger could bring that absence about, and the port could be lost meanwhile. [Both are mended](stranger-closes-the-port.md). What remains breaks the promise that a member which is cut off
takes local readers and cancels, for as long as asyncpg keeps logging in there with a right password. It is kept because the old bug stopped sales. Resetting only some connections would not do: see the table.

**Why the first login cannot be saved.** `_connect` in asyncpg 0.27 moves on after an `OSError`, or after a timeout that leaves no time for the next host. Once it has sent its startup packet, a lost connection becomes
`ConnectionDoesNotExistError`, and an error becomes a `PostgresError`. Neither is an `OSError`. So a member must decide before that packet, when it cannot tell a seller from a local reader, and would have to stay away
whenever it is out of service. Nor can it pass the connection on to a healthy member, since it is cut off from those.

## The port stays open

This was [undone](#the-port-closes-again).

The closing of the port was taken out again, with the fingerprint that triggered it (quotes round `'utf-8'` in the startup packet). It helped one version of one driver at its second try, and
broke a promise to everybody else. And the failure is not ours. Given two plain PostgreSQL 15 servers, of which the first was in a smart shutdown and so answered `57P03`:

| Driver | First login | Second login |
|---|---|---|
| asyncpg 0.27 | `CannotConnectNowError` | Starts from the first host again |
| Postgres.js 3.4.7 | `57P03` | Reaches the second host |

**Tests.** `clients::balance::asyncpg_gets_past_a_member_that_is_cut_off_if_it_gets_past_a_postgresql_that_refuses` and `a_member_that_is_cut_off_takes_local_readers_beside_asyncpg`. Postgres.js was run by hand.
The first replaces `old_asyncpg_gets_past_a_member_that_is_cut_off` and `..._when_it_tries_again`, whose subject has gone.

**Cost.** asyncpg 0.27 needs a load balancer on `/ready`. asyncpg 0.32 and Postgres.js 4.4 move on by themselves.

## The port closes again

With the port open, asyncpg 0.27 never failed over: 20 logins of 20 were refused (K60), and two tests had become one weaker one (K94). Sales come before stale reads, so the mend of `de37ec2` is back, with its cost.
We read `connect_utils.py` again for a way to spare local readers, and found none: after the startup packet no answer is an `OSError`.

**Tests.** `clients::balance::old_asyncpg_gets_past_a_member_that_is_cut_off_when_it_tries_again`. The first login and the local readers have their expected failures again:
`open::gateway::old_asyncpg_gets_past_a_member_that_is_cut_off` and `a_member_that_is_cut_off_takes_local_readers_beside_asyncpg`.

**Tried and failed, to spare local readers.** `de37ec2` closed the port in the same way, so it did not serve both either. With TLS, the ClientHello comes early enough: a stand-in that reset the connection there sent asyncpg on to its next host.
But libpq gave up at the same reset, and both offered the same 24 cipher suites, so a wrong guess would stop libpq's sales. And asyncpg's hello had the same suites and length when it asked for local reads. Nothing was built into the gateway.
