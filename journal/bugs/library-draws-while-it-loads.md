# A library that draws from a sequence while it is being loaded moved it on one member alone

**State:** mended

**Scripts:** none. It is what remains of [this](library-draws-in-a-hook-or-by-a-default.md).

**Found by** the author of that fix, and shown by an independent tester.

**How it showed.** A library in C calls PostgreSQL's own `nextval` in its `_PG_init`. Another member then gave the same value. It takes a superuser, and we know of no such library.

**Cause.** A library's links to that function were pointed at a refusal once it had been loaded. PostgreSQL runs `_PG_init` as part of loading, and has no hook between the two.

**Fix.** PostgreSQL looks `_PG_init` up with `dlsym` between the two. Its own link to that function now leads to ours, which redirects the new library's links first (`session/libraries.rs`). The draw gets `0A000`.

**Test.** `transactions::outside_effects::a_library_is_refused_a_draw_while_it_is_being_loaded`, which failed before.

**Cost.** A backend reads the variables of each library that it loads once more. That was not measured.

**Limit.** By reading: a constructor that the system's loader runs comes earlier still, before PostgreSQL has even checked that the library was built for it.

**Tried first.** Searching for new libraries before every statement and call, which mended the draws of their hooks and came too late for this.

**Independent attack.** Every available extension was created, and three libraries loaded, on the release build, all as before. No hostile library was tried.
