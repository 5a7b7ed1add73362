# Upgrading PostgreSQL one member at a time

## The problem

The only way to a newer major version was a dump into a new group. Members share no WAL and no files, so nothing forbids mixing versions. But `pg_upgrade` does not carry our
[changes to the catalogs](eject.md), and a schema change travels as SQL, which versions treat differently.

## Schema changes that are in the log already

A member stops at one position, the others commit a `CREATE TABLE`, and the member would replay that on the new version.

| Option | Outcome |
|---|---|
| Replay it, and trust the digests | They compare rows and the names of relations. Version 18 also makes up names for `NOT NULL` constraints, and 16 checks other rights. |
| Fail, and take another member's database | Right, but it copies everything and undoes the upgrade. |
| Have the operator freeze the schema first | One more command, which can be forgotten. |
| **The command runs the member, announces the upgrade, and applies the log up to there** | Nothing is left to replay. It also gives `pg_upgrade` the clean shutdown that it needs. It takes a majority. |

The second option remains as the last resort, for an old disk that is put back. The refusal is the state machine's, so every member draws it alike. Each member logs the version that it runs
whenever the log says otherwise. That one rule ends an upgrade, takes back one that was given up, and follows a state transfer.

## Our own schema

Dropping it and creating it anew would lose the grants on it, every view that a user has built on it, and the format that it is in. So `pg_upgrade` carries it. Its functions pose as PL/pgSQL meanwhile,
since creating one in C loads the library. Its tables have OIDs below 16384, on which the extension relies, and `pg_upgrade` leaves out the files of those. Their few rows travel as text.
Founding now starts our OIDs at 15500, where no `initdb` gets to.

## Rows

Values travel as they are stored, and `pg_upgrade` rests on those bytes not changing. Appliers check no constraint and evaluate no expression, so a row that only one version accepts stops nobody. The exception
was a `regclass` of a system view, which travels by name. Such a write is now a job that needs its version. `interlock check` hashed rows as text, which differs for an infinite interval,
and now hashes them as they travel. A test makes the two versions collide on two spellings of a value, for each of about thirty types.

## What we got wrong

- `pg_upgrade --check --link` tries a hard link to `PG_VERSION`. That changes the file's `ctime`, so the member took its own database for a torn copy at its next start. The check now asks for `--copy`.
- We expected any 15 to upgrade to any 18. But 15.20 keeps a version for each attribute in `attoptions`, and stamps composite values with it. 18.6 is older than that, and failed to restore every table.
  We hide the option from such a server, and refuse if any table stores a composite value, since a later minor release would find stamps that match no version.

## An independent attempt to break it

Someone who wrote none of this took a group from 15 to 18 under load, with some twenty tables of varied types, constraints, partitions, sequences and extensions, and wrote to them through both versions.
That included seven interruptions of one upgrade, going back by a wipe, a wiped last member, the background comparison, and restores from the archive while the versions were mixed. No commit was lost, and no
members differed. 34 tests of sequences, roles, logins and `eject` passed on groups that had been upgraded from 15 before they began.

One defect stranded a member. `90-attach.sql` put everything in the schema `interlock` into the extension, and failed on a superuser's `ALTER DEFAULT PRIVILEGES IN SCHEMA interlock`. Since giving up runs the same script,
the member could go neither on nor back. A superuser's table there also became the extension's, and lost its capture trigger. The upgrade now notes the extension's members beforehand, and restores exactly those.
