# A commit that crashed PostgreSQL still stopped sales if another had been voided before it

**State:** mended

**Scripts:** none. The attack on [crashing-commit-needs-an-operator](crashing-commit-needs-an-operator.md) found it.

**How it showed.** A commit that crashed every PostgreSQL was voided. Its client sent it again, and the group was `stuck` until an operator gave the order.

**Cause.** A member that had reported a commit logged a plain `Start` at its next restart, however much later, since that report might still be on its way. So the first crash hid whether the new commit had been seen.

**Fix.** Once the log has voided the reported commit, a late report of it does nothing, and the member may log `Resume` again (`voiding/lives.rs`). The model does the same.

**Tests.** `faults::voiding::a_commit_that_crashes_postgres_is_voided_again_when_its_client_tries_again`, and `a_life_that_has_reported_a_commit_is_resumed_only_once_that_is_voided`.

**Cost.** None. Each such commit still costs three restarts of PostgreSQL, and the pause between restarts grows to 10 s if they keep coming.

**Independent attack.** By reading only, nothing was found. A report stops counting when its void sets `settled_through`, with or without an operator, and only that very commit's void mends the chain.
A second report, word of an absence or a restart before the void still leads to a plain `Start`. The highest position that was noted is kept meanwhile. The group test passed five times on busy cores.
