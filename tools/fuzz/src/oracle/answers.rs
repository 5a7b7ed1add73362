//! No client hangs, loses its connection, or gets an internal error, without a reason that is
//! documented or that plain PostgreSQL has too.

use std::collections::HashSet;

use super::{Finding, Kind};
use crate::connection::Failure;
use crate::log::{Entry, Purpose, Statement};

/// PostgreSQL's `FirstNormalObjectId`. What lies below is built in, and is never dropped.
const FIRST_USER_OID: u32 = 16384;

/// Reports each statement whose failure only a defect explains.
pub fn bad_answers(entries: &[Entry]) -> Vec<Finding> {
    let (mut may_be_ended, mut findings) = (HashSet::new(), Vec::new());
    for Entry { began, statement, failure, .. } in entries {
        let connection = (statement.session, statement.connection);
        if allows_an_ending(statement, failure.as_ref()) {
            may_be_ended.insert(connection);
        }
        if let Some(failure) = failure
            && (is_bad(failure, statement, may_be_ended.contains(&connection))
                || is_misplaced(failure, &statement.sql))
        {
            let Failure { code, message } = failure;
            let detail = format!("{code} {message}, at tick {began}: {:.300}", statement.sql);
            let kind = if code == Failure::ALTERED { Kind::CommitDiffers } else { Kind::BadAnswer };
            findings.push(Finding { kind, detail });
        }
    }
    findings
}

/// A session is ended if its temporary object is in the way of a schema change, or after it has
/// been told that too many keep a backend.
fn allows_an_ending(Statement { sql, .. }: &Statement, failure: Option<&Failure>) -> bool {
    sql.contains("CREATE TEMP") && !sql.contains("ON COMMIT DROP")
        || failure.is_some_and(|it| it.code == "53300")
}

/// Whether a statement was refused for what an earlier one had done on the same backend.
fn is_misplaced(failure: &Failure, sql: &str) -> bool {
    let maintains = ["VACUUM", "ANALYZE", "REINDEX", "CLUSTER", "CONCURRENTLY"];
    failure.message.contains("within a maintenance command")
        && !maintains.iter().any(|word| sql.contains(word))
}

fn is_bad(failure: &Failure, statement: &Statement, may_be_ended: bool) -> bool {
    let message = failure.message.as_str();
    match failure.code.as_str() {
        Failure::ALTERED | Failure::HUNG | "58000" | "XX001" | "XX002" => true,
        // Raised by `fixed.recall`.
        "FZ000" => true,
        "55000" => message.starts_with("lastval"),
        "XX000" => !is_postgresqls_own(message, statement),
        // A schema change that lost a race gives this code to an internal error.
        "40001"
            if statement.purpose == Purpose::SchemaChange && !statement.sql.contains("COMMIT") =>
        {
            !is_conflict(message) && !is_postgresqls_own(message, statement)
        }
        // Binary COPY into a column whose type has just changed.
        "08P01" => !(statement.sql.contains("COPY") && statement.sql.contains("FORMAT binary")),
        Failure::CLOSED | "57P01" => !may_be_ended,
        code => code.starts_with("08") && !may_be_ended,
    }
}

fn is_conflict(message: &str) -> bool {
    [
        "could not serialize",
        "could not reserve",
        "could not skip",
        "transaction was rolled back",
        "tuple to be ",
    ]
    .iter()
    .any(|words| message.starts_with(words))
}

/// Whether plain PostgreSQL raises this internal error for such a statement too.
fn is_postgresqls_own(message: &str, statement: &Statement) -> bool {
    let is = |starts: &[&str]| starts.iter().any(|words| message.starts_with(words));
    let mut numbers = message.rsplit(' ').take(1).filter_map(|it| it.parse::<u32>().ok());
    let names_built_in = numbers.any(|oid| (1..FIRST_USER_OID).contains(&oid));
    // That is how hstore rejects its input, and GiST two long keys that must share a page.
    is(&["Unexpected end of string", "Syntax error near", "failed to add item to index page in"])
        || is(&["cannot start a subtransaction when there are unprocessed inval messages"])
        || is(&["cannot alter constraint"]) && statement.sql.contains("ALTER CONSTRAINT")
        // A foreign key is made anew for a column's new type, and another of its columns is an enum.
        || is(&["could not find cast from"]) && statement.sql.contains(" TYPE ")
        // Two statements change one row of a catalog.
        || is(&["tuple concurrently", "could not find tuple for"]) && statement.purpose != Purpose::Rows
        // Another session has just dropped the object.
        || is(&["cache lookup failed for", "could not open relation with OID"]) && !names_built_in
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::Protocol;

    /// Whether a failure of the last of one connection's statements is reported.
    fn is_reported(sent: &[&str], code: &str, message: &str) -> bool {
        let entry = |sql: &&str| {
            let is_change = sql.starts_with("ALTER");
            let purpose = if is_change { Purpose::SchemaChange } else { Purpose::Rows };
            let (role, protocol, sql) = (String::new(), Protocol::Simple, (*sql).into());
            let mode = interlock_dev::Mode::Default;
            let statement =
                Statement { session: 0, connection: 0, role, mode, purpose, protocol, sql };
            Entry { began: 0, ended: Some(1), statement, failure: None }
        };
        let mut entries: Vec<_> = sent.iter().map(entry).collect();
        entries.last_mut().unwrap().failure =
            Some(Failure { code: code.into(), message: message.into() });
        !bad_answers(&entries).is_empty()
    }

    #[test]
    fn only_a_session_with_a_temporary_object_may_be_ended() {
        for code in [Failure::CLOSED, "57P01", "08007"] {
            assert!(!is_reported(&["CREATE TEMP VIEW v", "SELECT"], code, ""));
            for earlier in
                ["LISTEN a", "PREPARE p", "DISCARD TEMP", "SELECT pg_advisory_xact_lock(1)"]
            {
                assert!(is_reported(&[earlier, "SELECT"], code, ""));
            }
        }
        assert!(is_reported(&["CREATE TEMP VIEW v"], Failure::HUNG, ""));
    }

    #[test]
    fn an_error_is_excused_only_where_postgresql_has_it_too() {
        for (sql, code, message, is_bad) in [
            ("SELECT", "23505", "", false),
            ("SELECT", "XX000", "index out of bounds", true),
            ("ALTER", "40001", "index out of bounds", true),
            ("ALTER", "40001", "could not serialize access due to concurrent update", false),
            ("ALTER", "XX000", "tuple concurrently updated", false),
            ("UPDATE", "XX000", "tuple concurrently updated", true),
            ("ALTER TABLE t ALTER id TYPE d", "XX000", "could not find cast from 1 to 2", false),
            ("INSERT", "XX000", "could not find cast from 1 to 2", true),
            ("INSERT", "XX000", "cache lookup failed for function 20000", false),
            ("INSERT", "XX000", "cache lookup failed for function 1574", true),
            ("ALTER", "40001", "cache lookup failed for function 1574", true),
            ("COPY t FROM STDIN (FORMAT binary)", "08P01", "", false),
            ("INSERT", "08P01", "", true),
        ] {
            assert_eq!(is_reported(&[sql], code, message), is_bad, "{sql}: {code} {message}");
        }
    }
}
