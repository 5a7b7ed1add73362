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
