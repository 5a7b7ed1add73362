# A long value is refused for an index whose keys do not grow with it

**State:** open

**Scripts:** none (K72)

**Found by** an independent test of ordinary values.

**How it showed.** An array of forty `ltree` paths under GiST gets `54000`. So does a PostGIS polygon of a few hundred points under SP-GiST or BRIN.

**Cause.** `data/table/bounds.rs` goes by the key's declared type, which does not show that these keys have a fixed size.

**Options.** Not tried: a list of such operator classes, each checked against its source. [Multiranges are mended](calendar-is-too-long-for-gist.md).

**Test.** `open::schema::a_gist_index_takes_a_long_array_of_paths`.
