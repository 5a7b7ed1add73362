# An imported database whose default was SERIALIZABLE ran at a weaker level, without a word

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** The source had `default_transaction_isolation = serializable` for its database or a role. After `init --from`, two buyers who checked and then inserted both committed.

**Cause.** A group refuses that level, but PostgreSQL turns the refusal of a stored setting into a warning at login. The import looked neither there nor in the server's settings files, which it leaves behind.

**Fix.** `init` refuses such a source, and says why. It reads the stored settings, `postgresql.conf` with what that includes, `postgresql.auto.conf` and the server's last command line. SERIALIZABLE is refused everywhere else too.

**Test.** `operations::import::a_database_that_relies_on_serializable_is_not_imported`.

**Cost.** None to a group. A base backup of a server that keeps its settings elsewhere, as Debian's does, holds no `postgresql.conf` to read.

**Independent attack.** `init` refused the default from `ALTER ROLE ALL`, a role in the database, `ALTER SYSTEM`, an included directory, odd case and line ends, and `-c`, and took a source where it was commented out; a group refused it from `ALTER` and at login. It missed three spellings on the server's command line: `--default-transaction-isolation=`, `-c` without a space, and `--config-file=`.
Those three are mended since, with a test in `setup/existing.rs`.

**Independent attack.** The finder's script for the three spellings passes. Nothing new was tried.
