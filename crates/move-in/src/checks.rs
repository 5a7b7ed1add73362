//! Constraints that are `NOT VALID` on both sides. Old rows may break them, so the group is without them during the
//! first copy. Every later change has passed those of tables on the old server. A domain's value is checked only when it is
//! made, so an old one can stay in an updated row, or be copied to another.

use anyhow::Result;
use postgres_protocol::escape::escape_literal;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::connect::Server;
use crate::destination::{Destination, Stage, Statement, Work};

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

/// The statements of [`NOT_VALID`] for those that both sides have.
async fn shared(old: &Client, destination: &mut Destination) -> Result<Vec<(String, String)>> {
    let there = old.query(NOT_VALID, &[]).await?;
    let here = destination.repeatably(async |group| Ok(group.query(NOT_VALID, &[]).await?)).await?;
    let mut checks: Vec<(String, String)> = here.iter().map(|it| (it.get(0), it.get(1))).collect();
    checks.retain(|(drop, _)| there.iter().any(|it| it.get::<_, &str>(0) == drop));
    Ok(checks)
}

/// Statements that drop them, and note in the same commit how to make them again.
pub async fn set_aside(old: &Client, destination: &mut Destination) -> Result<Vec<Statement>> {
    let note = |make| format!("INSERT INTO interlock_move.checks VALUES ({make})");
    let checks = shared(old, destination).await?.into_iter();
    let sql = checks.flat_map(|(drop, make)| [drop, note(escape_literal(&make))]);
    Ok(sql.map(Statement::new).collect())
}

/// Commits the old server's changes. If they break a check, it tries once more without those of domains, which are
/// back by the same commit.
pub async fn commit(
    changes: Vec<Statement>,
    stage: Stage,
    old: &Server,
    destination: &mut Destination,
) -> Result<()> {
    let is_violation = |it: &tokio_postgres::Error| it.code() == Some(&SqlState::CHECK_VIOLATION);
    match destination.commit(Work::Statements(&changes), stage).await {
        Err(error) if error.downcast_ref().is_some_and(is_violation) => {}
        done => return done,
    }
    let checks = shared(&old.connect().await?, destination).await?.into_iter();
    let (mut statements, makes): (Vec<_>, Vec<_>) = checks
        .filter(|(drop, _)| drop.starts_with("ALTER DOMAIN "))
        .map(|(drop, make)| (Statement::new(drop), Statement::new(make)))
        .unzip();
    statements.extend(changes.into_iter().chain(makes));
    destination.commit(Work::Statements(&statements), stage).await
}

/// Statements that make again all that this try, or an earlier one, has set aside.
pub async fn put_back(destination: &mut Destination) -> Result<Vec<Statement>> {
    let noted = async |group: &Client| Ok(group.query("TABLE interlock_move.checks", &[]).await?);
    let noted = destination.repeatably(noted).await?;
    let sql = noted.iter().map(|it| it.get(0)).chain(["DELETE FROM interlock_move.checks".into()]);
    Ok(sql.map(Statement::new).collect())
}
