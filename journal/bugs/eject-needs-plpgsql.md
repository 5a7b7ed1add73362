# `eject` failed where PL/pgSQL had been dropped

**State:** mended

**Scripts:** none

**Found by** a reading of the code.

**How it showed.** It stopped at its rehearsal, with nothing changed.

**Cause.** Its scripts have `DO` blocks.

**Fix.** Each of its transactions creates the language if it is missing, and drops it again, as an import does.

**Test.** `operations::eject::a_database_without_plpgsql_is_ejected_and_stays_without`.

**Cost.** None.
