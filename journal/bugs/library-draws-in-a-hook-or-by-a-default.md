# A library drew the same number on every member in a hook, through another library, or by a column's default

**State:** mended

**Scripts:** none

**Found by** an independent tester of the fix of [a library's draws](library-draws-by-a-pointer-or-an-oid.md), on a release build.

**How it showed.** Code in C changed a sequence on its own member alone, so the others gave out the same number. It did so from a hook, after `LOAD` (by reading, as a preloaded library too); from a second library that it was linked with;
and by computing the default of an identity column, itself or by PostgreSQL's code for `COPY`.

**Cause.** Only the library of a function that SQL called was searched for links to `nextval`. And an identity column's default calls no function.

**Fix.** The search covers all that PostgreSQL has loaded, with what those libraries need. It is also made at a backend's first statement and after `LOAD`. Links to `build_column_default` and `BeginCopyFrom` lead to
wrappers, whose defaults call our `nextval`. Code that builds such an expression by hand is beyond any search. We know of none that does.

**Test.** In `transactions::outside_effects`: `a_library_is_refused_a_draw_in_a_hook_or_for_another_library` and `a_library_that_fills_an_identity_column_repeats_no_number`. Both failed before.

**Cost.** A backend reads the variables of those libraries at its first statement, and again for each new library. That was not measured.

**An independent tester of the fix** found it incomplete. A hook's draw was refused after `LOAD`, but not when `CREATE FUNCTION` had loaded the library: it drew 1, and so did another member (`seq-library-loaded-by-create-function-draws.py`).
The wrappers for defaults were read, not run. The search is now made whenever the loader's count of libraries has changed. That count is read as each statement is analyzed, as a query starts and after each utility statement, at a cost that was not measured.
The test is `a_library_that_was_loaded_to_create_a_function_is_refused_a_draw_in_its_hook`, which failed before.

**Independent attack.** A second tester's draws in three hooks were refused in 9 of 9 cases, after `LOAD`, `CREATE FUNCTION` and a failed one that a `DO` block caught. Compiled expressions, a parallel plan, an encoding's conversion, `pgcrypto` and `hstore` still worked. A draw in `_PG_init` itself still moved one member's sequence alone, which is [mended since](library-draws-while-it-loads.md).
