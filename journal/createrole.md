# What `CREATEROLE` may manage

**The problem.** `init` gives the database's owner `CREATEROLE`, so that migrations can make roles. A review logged in as that role, ran `GRANT pg_read_all_data TO app`,
and read the superuser's SCRAM verifier from `pg_authid`. On PostgreSQL 15 that attribute lets a role grant any role that is no superuser, and alter any that is neither that nor a replication role.
We had refused only the three roles that reach the machine, and only by their names.

The ways up, all of which PostgreSQL 16 closed:

1. Join a predefined role: by `GRANT`, `CREATE ROLE ... IN ROLE` or `ALTER GROUP`.
2. Join a role that an operator has put in one, or in a superuser role, or has given `BYPASSRLS`, `REPLICATION` or a grant on `pg_authid` or `pg_read_file`.
3. Set that role's password and log in as it, or set its `search_path` and wait.
4. Drop, rename or revoke it, which gains nothing and blinds the monitoring.

| Option | Verdict |
|---|---|
| No `CREATEROLE` for the owner | Closes everything for new groups only. Every migration that makes a role would need the superuser, and so would get its password. |
| Add the other predefined roles to the list of names | Leaves 2 to 4. The usual monitoring or backup role is exactly such a stepping stone. |
| PostgreSQL 16's rule: only the roles that it created | 15 does not record who that was. A table of ours could, but not for the roles that exist, so an upgrade would take them all from the owner. |
| **Only the roles that have no right over the server which it lacks** | Chosen. It needs no stored state, and holds at once for old and imported databases. |

`schema/record/escalation.rs` asks one query at the origin, before the statement runs. Replays do not ask it, so an older log reaches the same verdicts.

**What it costs.** The owner can no longer grant `pg_monitor` or `pg_signal_backend`, and loses control of a role once a superuser has given it one. A superuser can hand that back with `WITH ADMIN OPTION`.
Giving the owner `pg_monitor` from the start was rejected: `pg_read_all_stats` shows the text of a superuser's `ALTER ROLE ... PASSWORD`.

**Left as it is.**

- `CREATEDB` may still be given, which 16 forbids to a role that lacks it. A group refuses `CREATE DATABASE`, so it is no right, and scripts that set it keep working.
- A superuser's view of `pg_authid` that is granted to a role did not make that role a higher one. PostgreSQL records no dependency on its own catalogs, and counting every view of a superuser would take most roles from the owner. [It was mended later](bugs/createrole-takes-a-lent-right.md).
- Grants that were made before stay. Nothing tells the owner's from an operator's with certainty.

**Tests.** `rights::escalation`.
