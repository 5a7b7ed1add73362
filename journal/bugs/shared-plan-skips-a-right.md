# A role got a function that it may not execute, through another client's plan

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** Clients of one login role chose theirs with `SET LOCAL ROLE`. Once a member of staff had called an SQL function, a guest got its result too.

**Cause.** The right to a function that is inlined or folded is checked only by the planner, and clients share a backend's plans. PostgreSQL has that hole within one connection, but not between two.

**Fix.** If the planner meets a function that not everyone may execute, the plan is marked as depending on its role. PostgreSQL then makes it again for any other, in PL/pgSQL too.

**Test.** `clients::leftovers::a_role_does_not_get_a_function_through_the_plan_of_one_that_may_execute_it`.

The first fix also looked up those rights for the member's own queries. That took a lock, so a client that had filled PostgreSQL's lock table stopped its member.
`a_client_that_fills_the_lock_table_is_ended_…` showed it.

**Cost.** Such statements are planned again whenever a backend passes between roles. That was not measured.

**Independent attack.** A second tester tried eleven ways to a guarded object (among them a set-returning function, an operator, a view, a domain and a schema), directly and through PL/pgSQL, under local, session and login roles. None leaked; five did before the fix, as did a plan that outlived a revoked membership.

**Independent attack.** The change that spares the member's own queries was read, and the first script still gets `42501` for the guest. A full lock table was not tried again.
