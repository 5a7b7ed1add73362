# One tenant saw another's rows through row security

**State:** mended

**Script:** tenant-sees-another-tenants-rows.py

**Cause.** The policy called a function that reads a custom setting and is declared `IMMUTABLE`. The planner folded its result into a plan, which the backend kept for the next client.

**Fix.** If the planner runs a user's immutable function that is not written in C, the backend invalidates its cached statements when the transaction ends. Comparing the
clients' settings would not do: the function may as well read a `SET LOCAL`, or the user's name.

**Test.** `a_tenant_does_not_get_a_plan_with_another_tenant_folded_in`.

**Cost.** A backend plans all its statements again after each transaction that folds such a call.

**Independent attack.** The same function in PL/pgSQL, cursors, defaults, default arguments and a table's check stayed with its tenant. In a domain's check it did not: PostgreSQL keeps
that folded with the type, so one tenant's value was refused and another's let in. Those are now invalidated too (`a_tenant_does_not_get_a_domain_with_another_tenant_folded_in`).
