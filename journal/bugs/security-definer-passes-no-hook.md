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
