# Whose session it is, and how it ends

**The assumption.** A pooled session was a role's *name*, and `pg_terminate_backend` could reach it. Neither
holds. After a rename the gateway started backends for whoever had the name by then. And an idle session has no
backend, so it outlived the usual answer to a leaked password.

**Why our checks missed it.** They tested who may log in, and never changed a role under an open session.

## Identity

A session now holds its role's OID, and a backend refuses to start if the name means another role. OIDs differ between
members and after a state transfer, but a session never outlives the PostgreSQL that it began with. Looking for
siblings found three more:

- `SET ROLE` and `SET SESSION AUTHORIZATION` travelled by name. Worse, two sessions with equal bytes share a backend
  without adopting, so one that had set a new role could get the rights of the old one of that name. They travel as OIDs now.
- PostgreSQL 15 remembers whether the login role was a superuser when the backend started. A pooled backend from
  such a time let any later session of that role become any user. We now ask the catalog, as PostgreSQL 17 does.
- A login could reuse, for a second, the settings of an earlier one whose `ALTER ROLE ... SET role` was no longer allowed.

Cached plans and kept executors check rights at each run, and now have a test for that.

## Ending sessions

| Option | Verdict |
|---|---|
| A new password ends the role's sessions | Simple and safe, but it makes every rotation an outage: a pool would lose its connections before it has the new password. Rejected. |
| A session needs its password to be current whenever it starts a backend | The same outage, at a random time. Rejected. |
| A row in `pg_stat_activity` for every session of every member | The most faithful. But each look would ask all members for up to 25,000 rows, and hang on a dead one. Rejected. |
| Terminating any backend of a role ends all its sessions | Ending one runaway query would drop a whole application. And the member may have no backend of that role. Rejected. |
| An order in the log, and one row in `pg_stat_activity` that stands for it while a role has lately been altered | Built. |

The row is there only for an hour, and goes once it has been terminated, so that scripts which wait for a role's
rows to go do end. It has no state and no times, so that jobs which reap idle connections leave it alone.

**What differs still.** PostgreSQL will not start a backend for a role without `LOGIN` or `CONNECT`, so its
sessions end when they need a new one. That takes rights away sooner than PostgreSQL does, never later.

**A wrong guess.** The roles that a `REVOKE CONNECT` locks out are worked out at the commit, and so were first
listed *after* a termination in the same transaction. The row then came back. The test of the usual sweep caught it.

**Cost.** For a sale, an atomic load each time its task runs, and a counter for each lease.
