# A schema change that lost a race got `XX000`, and not `40001`

**State:** mended

**Scripts:** none; found by a test of `schema/races.rs` that could not fail

**How it showed.** A schema change that met an object which another had just dropped got PostgreSQL's internal error, and was not run again. `schema_fuzz.rs` forbids that code, so it could fail by chance.

**Cause.** Since `4667e12` nothing counted the schema changes by which such a race is recognized.

**Fix.** They are counted. An error from our own code, or from a user's `RAISE`, keeps its code.

**Test.** `ddl::schema_races::an_internal_error_becomes_a_conflict_only_if_a_race_can_explain_it`.

**Cost.** Any other internal error of PostgreSQL's in a schema change becomes `40001` too, if another has committed meanwhile. It keeps its text, which `interlock fuzz` judges.
