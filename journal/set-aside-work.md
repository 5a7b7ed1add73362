# Work that was set aside

After `ed69019` came rolling upgrades, PostgreSQL 16 to 18, recovery to a point in time, `interlock eject`, pg_cron, a view of clients, address rules, much speed work,
and a restructuring of the whole server. CI refused it for [one unsteady test](bugs/peer-tests-share-an-address.md). By then a review had found over 140 bugs in
`ed69019`, and we chose to mend those and add nothing.

Its single commits are gone. Its last tree is kept as **`b1fc1ab`**, and `446fd6b` restores that of `ed69019` on top. `git show b1fc1ab:CHANGELOG.md` says what it holds.

It also mended or listed some bugs that `ed69019` has. Its files have been moved and split, so each fix was made again here, with a file in [bugs/](bugs/README.md).

Carried over or mended anew: a commit that was denied before its Sync; the dated release of row locks; equal rows; upserts; waits for duplicates; the five defects of its review of
the lock manager; `nextval` behind `ALTER SEQUENCE`; deadlocks of two jobs; jobs without voters; a concurrent build that crashes; `SET STORAGE`; locales; stored expressions
in an import; roles that lock members out; `vouch`; and members that report each other absent.

Left behind: what only its own features could cause, and what is a feature or speed in itself, such as `UNLOGGED`, the database `postgres`, and table locks that wait on all members.
What it only listed has been tried here, and what showed is among [the known defects](../docs/known-defects.md).

## The features after `b3742c03`

A second body of work is kept by the merge `0ccf38f7`, whose tree is that of `b3742c03`. Its second parent, `13201e79`, holds all of that work in one commit, since its own commits were lost. `git revert -m 2 0ccf38f7` brings it back.

**It holds** the shared lane, the change feed, moving in from a running PostgreSQL, `eject`, point-in-time recovery, rolling upgrades, pg_cron, rules for addresses, PostgreSQL 16 to 18, a container, a new manual, and many moved files.
Its format 8 was never released, and is not the format 8 of this tree. It needs the next free number.

**It lacks** a steady suite: eight of its last ten whole runs failed one test each by chance, and the whole suite never passed on PostgreSQL 18. The hour on separate machines held 4,000 sales a second of 30,000, bound by the disks.
Its own bugs are false `40P01`s after leaving a lane, bursts of 960 logins that time out, a rival that fails the commit of `cron.unschedule()`, a rolling upgrade that cuts open transactions, and a quick start after a power cut that can miss over 16 GB of lost WAL.
It also builds on shortcuts that have since been deleted, such as whole transactions without locks.

Its mends of bugs and of unsteady tests were carried over by hand, each with its file in `bugs/` or its lines in [unsteady-tests.md](unsteady-tests.md).
