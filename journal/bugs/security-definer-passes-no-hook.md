# A function with `SECURITY DEFINER` or `SET` got old rows, acted twice, or notified nobody

**State:** mended

**Scripts:** none. Reading found it.

**How it showed.** In three ways, each of which had been mended for other functions:

- After a deployment had changed a function and its rows, an open transaction ran the new function on the old rows.
- A trigger in C or an untrusted language acted outside the database, and its statement was run again.
- The notifications of such a trigger in C were lost.

**Cause.** We learned of a function when PostgreSQL asked whether its calls need a hook. It does not ask about these, whose calls are wrapped anyway.

**Fix.** One function, `before_call` in `hooks.rs`, does all that must precede a call. It also runs at the start of each wrapped call. A query's snapshot is checked against its functions as it is built.

**Test.** `ddl::table_locks::a_new_function_with_other_rights_or_settings_is_not_given_old_rows`, `transactions::outside_effects::a_statement_whose_trigger_has_acted_…` and
`clients::notifications::code_in_c_that_runs_with_its_owners_rights_notifies_too`. Each failed without the fix.

**Cost.** A few more looks at the catalog cache for each call of such a function.

**Independent attack.** A function in C that acts outside was not run again, with or without `SECURITY DEFINER`, as part of an aggregate, a window, an operator or a domain's check, by `CALL`, or in a warm PL/pgSQL expression.
A load of 30,000 rows with such a function in PL/pgSQL in a check, a generated column and a unique index was applied, in 0.8 s against 0.6 s. A volatile one in C now tells the gateway at each call, which took 7 µs on a busy machine.
Not tried: type input and output, index support, event triggers and the fast path. By reading, each looks its function up in the same way.
