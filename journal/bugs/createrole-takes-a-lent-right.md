# A `CREATEROLE` role takes a right that a superuser has lent through a view

**State:** mended

**Scripts:** none (K33)

**Found by** a review of rights.

**How it showed.** A superuser grants an ordinary role a view of `pg_authid`. The database's owner joins that role, and reads the verifiers. PostgreSQL 15 allows that too.

**Cause.** Nothing marks that role as a higher one.

**Fix.** A role is a higher one if it has a grant on a relation whose stored queries lead to a system table that the manager cannot read (`schema/record/escalation.rs`).
That covers views at any depth, materialized ones and rules. Each step counts only if its owner may read the next, or any role could slip away by a view of its own.

**Options.** [Those that were weighed](../createrole.md).

**Cost.** The owner no longer manages such a role. Rows that a superuser has copied into a table are ordinary data.

**Test.** In `rights::escalation`: three more cases in `the_owner_takes_over_no_role_that_has_more_rights_over_the_server`, and `a_view_that_lends_no_right_takes_no_role_from_the_owner`.
