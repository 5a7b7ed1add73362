# A schema change beside an idle migration stalled sales for 14 s

**State:** mended

**Scripts:** `change-beside-an-idle-migration-stalls-sales.py`

**Found by** an independent test of [the locks for schema claims](../locks-for-schema-claims.md), which caused it.

**How it showed.** `CREATE OR REPLACE VIEW` or `ALTER DOMAIN` kept that object's sellers waiting for 92% of 14 s, and then got `40001`.

**Cause.** It closed its tables, waited half a second for the idler, lost, and was run again by the gateway.

**Fix.** Those two statements wait before they close anything. Any other change that runs out of patience is not run again, so it stalls sales once.

**Options.** To have the second run wait for those very locks would be kinder, but it may get another backend, which does not know them.

**Cost.** Those two wait for as long as the migration is open. The others get `40001` after half a second, where a later run might have committed.

**Test.** `ddl::commits::a_view_or_a_domain_stays_open_while_its_change_waits_for_an_idler` and `a_change_that_closed_a_table_is_not_run_again_after_waiting_for_an_idler`.
