# Taking Interlock out of a database

## The problem

A backup is a PostgreSQL data directory, but it did not work as one. After `DROP EXTENSION interlock`, an insert into a serial column failed, because `nextval` still
named our library. The only way out was a dump, and `pg_upgrade` was out of reach for the same reason.

## Where the originals come from

| Option | For | Against |
|---|---|---|
| Copy the rows from `template0` | It is always pristine. | It loses what an owner has granted or revoked on those functions, and needs a second database, so no SQL in the first can do it. |
| List the originals in the member | Simple. | One list for each major version, and a backup needs the build that matches it. |
| **Each change records its own inverse**, in `interlock.undo` | The database carries its way out, for any version, and without our executable. | A change can forget to. A test compares the catalogs with a fresh `initdb`'s for that reason. |

The advisory lock functions used to be deleted and created again. Now all replaced functions are renumbered in place by one function, which runs in both directions. It
finds the references through `pg_get_catalog_foreign_keys()` and the columns of type `pg_node_tree`. Adopting a database gained from that: only calls of the sequence
functions had been rewritten, and not those of the advisory locks, and not an operator's.

`DROP EXTENSION` has no script of its own, so an event trigger does the work. It must fire at the start, while its function still exists, and at that point PostgreSQL does not say which
extension is meant. It reads the statement's text, and does nothing if our library is loaded.

## Commits that are only in the log

Applying them offline would need the replicator without a group, and the end of the log may not be committed. So `eject` runs the log through the state machine, counts what the
database lacks, and refuses. A member that is started and stopped applies them by the ordinary path. The log is only read: opening it as a writer does would have marked it
incomplete, and made a suspect of a member that was merely refused.

Sequences turned out to need nothing. A lease is a commit that moves the sequence's page, so the page is beyond every value in the rows at the same position.

## What we got wrong

- Founding renamed the database `postgres`, to save a copy. `pg_upgrade` keeps OIDs, and every new cluster has already given that one away.
- After a kill, the next run could fail on the lock file of its predecessor's PostgreSQL, which was dead but not yet reaped. The test that interrupts `eject` found that.

## An attempt to break it

Someone who wrote none of this ejected a backup, a member that was killed under load, and restored archives, on PostgreSQL 15. Rows were complete, sequences went on beyond every value,
and `postgres`, `template1` and a database made from that had nothing of ours. `DROP EXTENSION` worked on a bare backup too. The file that names an archive's stanza was left behind, and is now removed.

## Brought back into today's tree

The above was built in `b1fc1ab`. The databases of formats 5 to 7 have no `interlock.undo`, and must be ejected too. So the first option in the table won after all: the command reads
the originals from `template0`. It changes only the code and the OID of each replaced function, so rights stay. The script that moves references when a database is adopted moves them back unchanged.
The price is that `DROP EXTENSION` alone is no way out.

A member now checks a crashed database for lost WAL before it trusts it. A rehearsal in single-user mode would recover it past those checks, so only a database that was shut down is ejected unasked.
