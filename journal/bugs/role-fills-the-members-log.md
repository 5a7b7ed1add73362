# Any role could fill the member's log

**State:** mended

**Scripts:** none. It was reported of [the work that was set aside](../set-aside-work.md).

**How it showed.** Whatever a `DO` block printed with `RAISE LOG` went into the log, at any rate. After a carriage return, its text could pass for a line of the member's own on a terminal.

**Cause.** The member passed on all that PostgreSQL printed, unless it was routine.

**Fix.** Clients' backends may add 1 MB at once and 8 kB a second, and so may all other processes together (`postgres/output.rs`). The log says how many lines were left out.
Control characters become spaces, so each line of a client's text starts with `PostgreSQL:`. The cause of a crash is noted as before, whatever is left out.

**Tests.** `clients::limits::a_role_can_neither_fill_the_members_log_nor_forge_a_line_of_it`, and `lines_are_passed_on_again_after_a_flood`.

**Cost.** `log_min_duration_statement` and the errors of other sessions share that allowance. `INTERLOCK_LOG=debug` shows all.

**Independent attack.** By reading only. The member takes a crash's cause before the allowance is asked, and no test or tool looks for a line that is passed on, so a flood changes no decision.
It can hide another client's error from the operator, as the cost says. So it can an applier's, by a function that prints when it is replayed.
