# `DROP EXTENSION interlock` on a backup broke `nextval`

**State:** mended

**Scripts:** `backup-cannot-leave.sh`, for which the tests of `eject` stand

**Found by** an independent trial as an operator.

**How it showed.** It reported success, and an insert into a serial column then failed.

**Cause.** The functions that replace PostgreSQL's are no members of the extension, and still named our library. None of our code runs in a plain PostgreSQL.

**Fix.** The extension is recorded as an internal part of the constraint `run_the_command_interlock_eject`, whose domain is in turn its member. PostgreSQL then refuses to drop either, also with `CASCADE`, and names the constraint in its error and its hint. `eject` deletes that dependency first. Backups of formats up to 9 lack it.

**Options.** An event trigger could word the hint. It needs PL/pgSQL, which may be dropped, or our library, which may be missing, and it cannot tell which extension is meant. A view was tried first, and made every `pg_dump` warn of a dependency loop. `pg_dump` does not read the constraints of a domain that it does not dump.

**Test.** `operations::eject::a_plain_postgres_refuses_to_drop_the_extension_from_a_backup_and_names_eject`.

**Cost.** One more script in format 10. The hint is PostgreSQL's own, so only the constraint's name gives the advice.
