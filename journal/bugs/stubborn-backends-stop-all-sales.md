# Two statements that did not look for interrupts stopped all sales

**State:** mended

**Scripts:** `two-busy-statements-stop-all-sales.py`

**How it showed.** Each held a row on one of three members. Once a commit needed both rows, the third member stopped selling too.

**Cause.** Writers are paced by what a majority has applied, and a majority applied nothing.

**Fix.** A member whose applier has waited 1.5 s for a backend that was told to exit says so. It is left out of that majority, and steps aside. Commits are as durable as
before, since they are in the log of a majority. If all members are held up for 10 s, one restarts its PostgreSQL.

**Tests.** `sales_go_on_while_stubborn_backends_hold_up_a_majority` and `one_member_restarts_its_postgresql_if_stubborn_backends_hold_up_all`.
`a_member_whose_holder_does_not_exit_steps_aside_and_harms_nobody_else` is again as it was before `0468d61`.

**Cost.** In a quiet group such a member refuses logins after 5 s, where it took 10. We first tried 1.5 s, and a function of three seconds then turned clients away (`forced-exit-crashes-postgres.py`).
A majority that is held up keeps all the log that it has not applied.

**Independent attack.** By reading only. The restored test is stricter: it no longer makes the 190 commits that avoided the rule, and asserts why the member stepped aside.
