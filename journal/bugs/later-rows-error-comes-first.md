# A later row's error takes the place of an earlier row's

**State:** mended. It was in no release.

**Found by** an independent test of the batches.

**How it showed.** An insert whose tenth row was a duplicate, and whose fiftieth had a malformed `tsquery`, got `42601` for `23505`.

**Cause.** A reader kept only errors of the classes 21 and 22 until their rows were due.

**Fix.** It also keeps 0A, 3D, 3F, 42 and 54, but for the depth of the stack. Any other still comes at once, since it may leave the backend unfit to go on before the abort.

**Cost.** None.

**Test.** `transactions::lock_batches::an_error_about_a_name_a_unit_or_a_size_waits_for_its_row_too`.
