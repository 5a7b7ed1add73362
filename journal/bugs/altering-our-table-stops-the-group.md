# A superuser's `ALTER TABLE interlock.applied` stopped every member

**State:** mended

**Scripts:** none; found by attacking [this fix](truncation-of-our-table-stops-a-member.md)

**How it showed.** A change of a column's type, as a script that goes through all tables might send, was replicated. The client got `08007`, and all three members stopped.

**Cause.** It was taken for any other schema change, but appliers write that table by its layout.

**Fix.** A schema change that takes `ACCESS EXCLUSIVE` on a table that came with Interlock or in `information_schema` gets `0A000`, and so does a renaming of the schema `interlock`.
No application sends those. A superuser can still redefine our functions.

**Test.** `rights::local_commits::not_even_a_superuser_alters_a_table_that_the_members_rely_on`, which failed before.

**Cost.** One more look at the lock table for each schema change. A script that alters all tables must leave ours out.

**Independent attack.** No member stopped. A constraint, a rule and row security are refused. An index, a trigger and a child table are allowed, and commits went on. `DROP EXTENSION interlock CASCADE`, and a drop of the table
after it was taken out of the extension, were voided. One needless refusal remains: any schema change after a `LOCK` of one of our tables in the same transaction.
