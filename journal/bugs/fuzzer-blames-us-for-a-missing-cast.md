# The fuzzer now and then failed for an internal error that is PostgreSQL's own

**State:** mended

No script covers it. The fault was in the fuzzer's oracle.

**How it showed.** `a_group_survives_six_thousand_random_statements` failed in 1 run of 36 with `XX000 could not find cast from 17429 to 3500`.

**Cause.** Plain PostgreSQL 15 raises that too, here in single-user mode:

    CREATE TYPE e AS ENUM ('a'); CREATE DOMAIN n AS int;
    CREATE TABLE p (id int, u e, PRIMARY KEY (id, u)); CREATE TABLE c (r int, v e, FOREIGN KEY (r, v) REFERENCES p);
    ALTER TABLE p ALTER id TYPE n;

**Fix.** The oracle knows that message as PostgreSQL's, for a statement that changes a type.

**Test.** `an_error_is_excused_only_where_postgresql_has_it_too`.

**What failed.** Races decide what a seed draws, so that test can still meet a defect of PostgreSQL's that nobody has listed. We tried to have it replay a failed round on plain PostgreSQL, and excuse what
came again there. This very log did not give the error again, because the two runs had drifted apart, so we dropped that.

**Cost.** None.
