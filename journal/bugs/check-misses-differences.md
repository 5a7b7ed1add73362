# `interlock check` said that members agree when they did not

**State:** mended

**Scripts:** `check-calls-different-members-identical.py`

**How it showed.** It missed another sequence, password, default of a domain, default privilege or setting, and a foreign key that was not checked.

**Cause.** Its query did not read them.

**Fix.** It does. It also compares the states of sequences, disabled rules, event triggers, aggregates, operators, casts, collations, text search, the parents of indexes,
the index of each constraint, and rights on the database and on built-in objects. Comments and planner statistics are still left out.

**Test.** `ddl::local_state::the_check_finds_whatever_would_change_an_answer`.

**Cost.** Appliers pause a little longer for a check, since sequences are written in place and must be read at once.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
