# A library that draws from a sequence while it is being loaded moves it on one member alone

**State:** open

**Scripts:** none. It is what remains of [this](library-draws-in-a-hook-or-by-a-default.md).

**Found by** the author of that fix, and shown by an independent tester.

**How it shows.** A library in C calls PostgreSQL's own `nextval` in its `_PG_init`. Another member then gives the same value. It takes a superuser, and we know of no such library.

**Cause.** A library's links to that function are pointed at a refusal once it has been loaded. PostgreSQL runs `_PG_init` as part of loading, and has no hook between the two.

**Tried.** Searching for new libraries before every statement and call, which mended the draws of their hooks and comes too late for this.

**Not tried.** Changing the code of PostgreSQL's function in memory.

**Test.** `open::divergence::a_library_that_draws_while_it_is_loaded_moves_one_members_sequence`.

## What to avoid

In C, draw through SPI, and not in `_PG_init`.
