# A long value is refused for an index whose keys do not grow with it

**State:** mended

**Scripts:** none (K72)

**Found by** an independent test of ordinary values.

**How it showed.** An array of forty `ltree` paths under GiST gets `54000`. So does a PostGIS polygon of a few hundred points under SP-GiST or BRIN.

**Cause.** `data/table/bounds.rs` went by the key's declared type, which does not show that these keys have a fixed size.

**Fix.** These have no limit: arrays of paths, whose union is a signature by `_ltree_gist.c`; shapes as the key of SP-GiST; and a BRIN key of a fixed size, as with GiST. [Multiranges were mended before](calendar-is-too-long-for-gist.md).

**Cost.** The tests need PostGIS.

**Test.** `ddl::migrations::a_gist_index_takes_a_long_array_of_paths_but_no_long_path` and `indexes_that_keep_a_bounding_box_take_a_shape_of_many_points`.
