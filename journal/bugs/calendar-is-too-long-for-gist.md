# A calendar of single days was too long for a GiST index

**State:** mended

**Scripts:** none (K72)

**Found by** an independent test of ordinary values.

**How it showed.** A year of single days in a `datemultirange` got `54000`.

**Cause.** The limit went by the value's size, though the key holds only its first and last bound.

**Fix.** A multirange has no limit if its bounds are of a fixed size.

**Cost.** None. Arrays of `ltree`, and PostGIS under SP-GiST or BRIN, keep their limits. Whether their keys can grow was not looked into.

**Test.** `ddl::migrations::a_gist_index_takes_a_long_calendar_of_single_days`.
