//! Constraints that are `NOT VALID` on both sides. Old rows may break them, so the group is without them during the
//! first copy. Every later change has passed them on the old server.

use anyhow::Result;
use postgres_protocol::escape::escape_literal;
use tokio_postgres::Client;

use crate::destination::{Destination, Statement};

/// For each, a statement that drops it, and those that make it again. Parents come first, since a child
/// that has one of its own can lose it only then, and must get it back before. Foreign keys are not checked anyway.
const NOT_VALID: &str = "
    SELECT format('ALTER %s %s DROP CONSTRAINT %I', kind, owner, conname),
        format('ALTER %s %s ADD CONSTRAINT %I %s; COMMENT ON CONSTRAINT %3$I ON %5$s %2$s IS %6$L',
               kind, owner, conname, pg_get_constraintdef(c.oid), nullif(kind, 'TABLE'), obj_description(c.oid, 'pg_constraint'))
    FROM pg_constraint c, LATERAL (
        SELECT 'TABLE', conrelid::regclass::text WHERE conrelid <> 0
        UNION ALL SELECT 'DOMAIN', contypid::regtype::text WHERE contypid <> 0) _(kind, owner)
    WHERE NOT convalidated AND contype IN ('c', 'n') AND conislocal
    ORDER BY (WITH RECURSIVE above(id) AS (
                  SELECT conrelid UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = id)
              SELECT count(*) FROM above)";

/// Statements that drop them, and note in the same commit how to make them again.
pub async fn set_aside(old: &Client, destination: &mut Destination) -> Result<Vec<Statement>> {
    let there = old.query(NOT_VALID, &[]).await?;
    let here = destination.repeatably(async |group| Ok(group.query(NOT_VALID, &[]).await?)).await?;
    let mut statements = Vec::new();
    for row in here {
        let (drop, make): (&str, &str) = (row.get(0), row.get(1));
        if there.iter().any(|it| it.get::<_, &str>(0) == drop) {
            let note =
                format!("INSERT INTO interlock_move.checks VALUES ({})", escape_literal(make));
            statements.extend([drop.into(), note].map(Statement::new));
        }
    }
    Ok(statements)
}

/// Statements that make again all that this try, or an earlier one, has set aside.
pub async fn put_back(destination: &mut Destination) -> Result<Vec<Statement>> {
    let noted = async |group: &Client| Ok(group.query("TABLE interlock_move.checks", &[]).await?);
    let noted = destination.repeatably(noted).await?;
    let sql = noted.iter().map(|it| it.get(0)).chain(["DELETE FROM interlock_move.checks".into()]);
    Ok(sql.map(Statement::new).collect())
}
