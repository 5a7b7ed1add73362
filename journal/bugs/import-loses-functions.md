# After `init --from`, views and rules that notify or lock failed for good

**State:** mended

**Scripts:** `import-breaks-rules-and-views-that-notify-or-lock.py`, `imported-views-and-rules-lose-their-functions.py`

**How it showed.** `XX000`, "cache lookup failed for function", also from `pg_dump`. An operator on `nextval` went on calling PostgreSQL's, behind the group's back.

**Cause.** We replace those functions under new OIDs, and rewrote stored expressions only for plain calls of the sequence functions.

**Fix.** `sql/98-existing.sql` finds every function whose OID has changed, and rewrites all stored expressions, operators, aggregates and casts.

**Test.** `operations::import::what_called_a_function_that_we_replace_calls_ours`.

**Cost.** None. A group that was founded before must create such views and rules again.

**Independent attack.** The scripts pass, and so do calls in a domain, a trigger's condition, a default of an argument, a procedure and a materialized view.
A user's function of a like name [failed the import](import-fails-on-a-namesake.md). A stored `regproc` *value* that named
one of the replaced functions [printed as its old number](imported-regproc-prints-a-number.md).
