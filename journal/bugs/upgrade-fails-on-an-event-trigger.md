# A backup from an older build never started if it had an event trigger

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** `init --from` took the backup, and the member then stayed `stopped`: "could not add interlock.locales".

**Cause.** The member creates the objects that the extension has gained, and that fired the users' event triggers, as the member's own role.

**Fix.** It does so under `session_replication_role = replica`. A group has no trigger that fires then.

**Test.** `operations::import::an_event_trigger_does_not_keep_a_backup_from_an_older_build_from_starting`.

**Cost.** None.

**Independent attack.** Two backups from `ed69019` with triggers on all four events, which fail for the member's role, each became a group of three and were backed up and restored again; one also had a read-only default, a timeout and default privileges. No trigger fired in the upgrade, they fired once for a later change, and `interlock check` passed.
