# The release build of the extension did not load

**State:** mended

**Scripts:** none. A benchmark of `c440e14` found it. No test had, since all ran on the debug build.

**How it showed.** No member could be set up: "undefined symbol: nextval_internal.1".

**Cause.** [One of our fixes](whole-library-is-refused.md) declared a function of PostgreSQL's as a `static`, only to take its address. Another module declares it as a function. The release build puts both in one unit, and renamed one.

**Fix.** They are declared as functions.

**Test.** `make test` now makes the release build too, and runs `transactions::outside_effects` on it. The build from before the fix could start no group in the benchmark; that step was not run on it.

**Cost.** About three minutes of `make test`.

**Independent attack.** Every symbol that the release build takes from PostgreSQL is one that PostgreSQL exports. On that build, a library's direct draws were refused whether it was linked lazily, with `-fno-plt` and `-z now`, or with `-flto`.
[Other ways to draw](library-draws-in-a-hook-or-by-a-default.md) got through, for a cause that is older.
