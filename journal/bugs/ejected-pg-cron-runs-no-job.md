# After `eject`, pg_cron ran no job

**State:** mended

**Scripts:** `ejected-pg-cron-runs-no-job.py` (K300)

**Found by** an independent test of the operator's tools.

**How it showed.** No job ran, though the printed note said that they would.

**Cause.** The member supplies `cron.database_name` by itself, and `eject` wrote only the operator's settings.

**Fix.** `eject` writes it if the database has pg_cron, for a backup too.

**Test.** `ddl::pg_cron::an_ejected_database_names_itself_to_pg_cron`.

**Cost.** None.
