# With the module `autoinc`, every member issued the same numbers

**State:** mended

**Scripts:** `autoinc-draws-the-same-numbers-on-every-member.py`

**How it showed.** Each number was committed once for each member.

**Cause.** Compiled code called PostgreSQL's own `nextval`, which has no hook and writes the member's page in place.

**Fix.** A refusal, with `0A000`, before the function runs: of any function whose library imports `nextval` or `setval`, and of `internal` aliases for them. Few use `autoinc`, which defaults and identity columns replace.

**Test.** `rights::local_commits::compiled_code_draws_from_no_sequence_behind_the_groups_back`.

**Cost.** A backend reads a library's file once for each of its functions that it calls.

**Independent attack.** The refusal is fair. Of all the libraries that the tests' packages install, only `autoinc.so` imports one of those functions, and it would otherwise issue numbers twice.
It was coarse for another library that does, since all of its functions were refused. [Now only the call is](whole-library-is-refused.md), and no file is read.
