# A move stopped at PostGIS, at `NOT VALID` checks and at some keys

**State:** mended

**Scripts:** `move-in-refuses-postgis.sh`, `move-in-stops-at-a-constraint-that-is-not-valid.sh`

**Found by** an independent trial of `move-in`, and a review of what it assumes.

**How it showed.** It refused `spatial_ref_sys` for having rows. The copy failed at a row that was older than a check. The first update failed if the key's type lived outside `public`, and so did an insert with a generated column that PostgreSQL 18 had published.

**Cause.** `CREATE EXTENSION` fills tables. `COPY` checks every constraint, which pg_dump avoids by adding such ones later. `=` was looked up in the search path. Every column that was sent was written.

**Fix.** An extension's table is emptied first. Checks that are `NOT VALID` on both sides are dropped for the copy, and noted in that same commit, so any later run can bring them back. `=` is taken from the schema of the unique index's operator. Columns that the group computes are not written.

**Test.** `feed::moving_in::rows_that_break_a_constraint_which_is_not_valid_arrive`, `feed::moving_in::extensions_bring_their_tables_and_their_types_of_keys`. None has a source of version 18.

**Cost.** A move that is abandoned during its copy leaves those checks dropped.
