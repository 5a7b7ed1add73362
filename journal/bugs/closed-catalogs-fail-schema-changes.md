# `CREATE TABLE` failed where an operator had closed catalogs to `PUBLIC`

**State:** mended

**Scripts:** none

**How it showed.** `42501` for `pg_database`, `pg_proc` or `pg_roles`, from statements that PostgreSQL runs without reading them by SQL.

**Cause.** The extension's own queries of the catalogs ran with the client's rights.

**Fix.** They run as `pg_read_all_data`, unless the role is a superuser (`catalog::query`).

**Test.** `rights::secrets::catalogs_that_are_closed_to_a_role_keep_it_from_no_schema_change`.

**Cost.** None.

**Independent attack.** A role without rights tried to have its code run as `pg_read_all_data`: by operators and functions ahead of `pg_catalog`, temporary views named like eleven catalogs, and a domain's check, under a dozen kinds
of schema change. It also caught timeouts of 1 to 39 ms in `CREATE TABLE`. Its code only ever ran as itself. By reading, the queries have a fixed path and no text from a client.
