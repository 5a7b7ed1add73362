# What an import carries over

Three reproductions showed `init --from` reporting success and changing something in silence.

| What | How it showed |
|---|---|
| It deleted `recovery.signal` | A restore by pgBackRest's layout had 100 of 600 sales |
| It dropped the server's settings | `01.02.2027 08:00` became 2 January, an hour off |
| It left `postgres` without a password, as Debian does | No superuser could ever log in, and nothing could mend that |

## The archive

| Option | Verdict |
|---|---|
| Run the recovery ourselves | Rejected on paper. `restore_command` is a shell command that was written for another user and directory, and a target may pause the server. Recovery to a point in time will have its own command. |
| Refuse | Taken, before anything is written. |

A standby with a `restore_command` is the same case. One without holds all that it will ever get, so it is imported, with a note that its primary may be ahead.

## Settings

| Option | Verdict |
|---|---|
| A note for each | A note is no fix: the group would still read dates differently. |
| Write them into `[postgres.settings]` | Rejected on paper. `join` writes a file of its own, so member 2 would be in another time zone than member 1. |
| `ALTER DATABASE ... SET` | Taken. It reaches every member and every backup. A setting that the database has already outranked the file, and stays. |
| All that PostgreSQL files under "Client Connection Defaults" | Rejected: that has tablespaces, preloaded libraries, `session_replication_role`, and `default_transaction_read_only`, which people set on the server that they are leaving. A list of 25 names is clearer. |
| Have PostgreSQL parse the file, with `postgres -C` | Rejected on paper: a run for each name, as a user who may not be able to read the source, and it cannot list an application's own settings. |

The same hole was in our own backups, though no script showed it: `timezone` under `[postgres.settings]` lived outside the database. A backup now notes those in its `postgresql.auto.conf`,
which `pg_verifybackup` ignores. A restore reads only that file. The `postgresql.conf` in an imported group's backup is the old server's, by which that group never ran.

A base backup from Debian has no `postgresql.conf` at all. Refusing it would break the guide's own example, so `init` says what it assumes.

## The locale of a new group

`initdb` takes it from the environment. We keep byte order as the default, since any other makes every member depend on its C library, and a group founded from a shell with another `LANG` would differ
from the guide's. `init` now says how text sorts, and takes `--locale`.

## Settings that were accepted and did nothing

- A line at the end of the file falls under `[postgres.settings]`, where PostgreSQL takes any name with a dot. The names of our own sections are now refused there. `interlock.*` was reserved already.
- `require_tls` was off without its line, though the guide said otherwise. Its default now follows `listen`.
- `brisk_max` was read only so that old files loaded, and is gone.
