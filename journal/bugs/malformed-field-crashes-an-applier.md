# A malformed multirange crashed the applier

**State:** mended

**Scripts:** none; turning fields into values had never been fuzzed

**How it showed.** Random fields, in every form in which a value travels, crashed PostgreSQL when a multirange had a null among its ranges. No origin is known to write one.

**Cause.** The null was taken for a pointer.

**Fix.** It raises `XX001`, like every other field that does not fit.

**Test.** `data::malformed::no_field_crashes_an_applier`.

**Cost.** None.

**What stays on trust.** The bytes of a type that travels as stored, such as `numeric`, are PostgreSQL's own, and are guarded only by checksums on their way.
Two other assumptions were tried and held. Values of PostGIS's `geometry`, `geography`, `raster`, `box2d` and `box3d` read alike on members with other OIDs; pgvector was not at hand.
And ICU's sort keys agreed with its comparison for 283,299 more equal pairs under 12 collations, with combining marks, contractions and digits. PostgreSQL's own hash joins rest on that too.

**Independent attack.** The first test only inserts, into a table without indexes. So 90,000 random sequences of inserts, updates, deletes and index entries were replayed, with repeated columns, into tables with and without a
primary key, and with B-tree, hash, GiST, SP-GiST, GIN, BRIN and expression indexes. A fifth were accepted, and none crashed. 3,000 of them stay as `no_sequence_of_rows_crashes_an_applier`.
The first test now shares a helper with it. A review found the same seed, inputs and assertions.
