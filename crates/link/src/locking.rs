//! What people are told about `interlock.locking`, by errors and by the commands that choose it.

/// The hint for a second writer at READ COMMITTED.
pub const SECOND_WRITER_HINT: &str = "Retry the transaction. For a program that cannot, \
    ALTER DATABASE ... SET interlock.locking = on lets the second writer commit, as on PostgreSQL.";

/// The statement that chooses it for the database of its session.
pub fn locking_sql(is_on: bool) -> String {
    let value = if is_on { "on" } else { "off" };
    format!(
        "DO $$ BEGIN EXECUTE pg_catalog.format('ALTER DATABASE %I SET interlock.locking = {value}', \
         pg_catalog.current_database()); END $$"
    )
}

/// The lines that say which choice holds, and what it means.
pub fn explain_locking(is_on: bool) -> &'static str {
    if is_on {
        "interlock.locking is on: the second writer of a row waits and then commits, as on PostgreSQL.\n\
         A program that reads a value without a lock and writes it back can overwrite another's update."
    } else {
        "interlock.locking is off: the second writer of a row gets 40001, even at READ COMMITTED, and\n\
         must retry. For programs that cannot, run: ALTER DATABASE ... SET interlock.locking = on"
    }
}
