# A concurrent index build that crashes PostgreSQL does so on every member

**State:** open

**Scripts:** none (K121)

**Found by** the mend of [a worse bug](concurrent-build-crashes-the-group-for-good.md), of which this is the rest.

**How it shows.** It takes a bug in an extension, such as that of PostGIS 3.3.2 with a NaN under `spgist_geometry_ops_nd`. Each member then crashes three times, gives the index up and comes back. Sales stop meanwhile.

**Cause.** Every member's maintenance worker adds the older rows to the index by itself, and none waits for another to have survived that.

**Options.** No fix has been tried. One member could build first, which would double the time of every concurrent build.

**Test.** `open::hangs::a_concurrent_build_that_crashes_postgresql_spares_some_member`.
