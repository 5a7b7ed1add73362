# Unnamed cursors are numbered by the backend

**State:** open

**Scripts:** none

**Found by** [a search](../search-at-c3616d4c.md).

**How it shows.** A function opens a cursor without a name. On PostgreSQL a connection's first is `<unnamed portal 1>`, and here it may have any number. A script that spells that name gets `34000`.

**Cause.** The counter is a static variable within `CreateNewPortal`, and clients share backends.

**Why it stays,** by a second reader. No hook can read or set that counter. A plugin of PL/pgSQL could name each cursor before its `OPEN`, by a counter that travels with the session.
But PostgreSQL also draws a number for each `FOR` loop and for the cursors of other languages, so the numbers would still differ, and the plugin would run for every statement of every function.
The name that the function returns is always right, and that is what drivers use. Any pool in front of PostgreSQL has the same effect.

**Test.** `open::gateway::the_first_unnamed_cursor_of_a_connection_has_the_number_one`.
