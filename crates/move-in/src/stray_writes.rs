//! Notes what anybody else does to the group's tables after they have been compared.

use anyhow::Result;

use crate::copy::Table;
use crate::destination::{Destination, Statement, Work};

/// A transaction's schema changes cost more, the more tables it holds.
const TABLES_PER_STEP: usize = 16;

/// A null stands for every table. The note commits with the write, whichever member that goes through.
const CREATE: &str = "
    CREATE TABLE interlock_move.written (name text);
    CREATE FUNCTION interlock_move.note_write() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
        INSERT INTO interlock_move.written VALUES (format('%I.%I', TG_TABLE_SCHEMA, TG_TABLE_NAME));
        RETURN NULL;
    END $$;
    CREATE FUNCTION interlock_move.note_schema_change() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
        IF TG_EVENT = 'sql_drop' THEN
            INSERT INTO interlock_move.written SELECT DISTINCT NULL FROM pg_event_trigger_dropped_objects()
            WHERE object_type IN ('table', 'table column') AND NOT is_temporary;
        ELSE
            INSERT INTO interlock_move.written SELECT objid::regclass::text FROM pg_event_trigger_ddl_commands()
            WHERE classid = 'pg_class'::regclass AND schema_name <> 'pg_temp';
        END IF;
    END $$;
    CREATE EVENT TRIGGER interlock_move_alter ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
    EXECUTE FUNCTION interlock_move.note_schema_change();
    CREATE EVENT TRIGGER interlock_move_drop ON sql_drop EXECUTE FUNCTION interlock_move.note_schema_change()";

/// Each of the tables `$1`, with every table through which a statement could reach its rows.
const FAMILIES: &str = "
    WITH RECURSIVE below(name, id) AS (
        SELECT name, name::regclass::oid FROM unnest($1::text[]) name
        UNION SELECT name, inhrelid FROM below JOIN pg_inherits ON inhparent = id),
    family(name, id) AS (
        TABLE below UNION SELECT name, inhparent FROM family JOIN pg_inherits ON inhrelid = id),
    -- A trigger carries this, since no event trigger fires for a session in the role of a replica.
    form(id, form) AS (
        SELECT DISTINCT id, md5(concat(id::regclass,
            ARRAY(SELECT (attnum, attname) FROM pg_attribute WHERE attrelid = id AND NOT attisdropped ORDER BY attnum),
            ARRAY(SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = id ORDER BY 1))) FROM family),
    watched AS (
        SELECT id FROM pg_trigger JOIN form ON (tgrelid, left(encode(tgargs, 'escape'), 32)) = (id, form)
        WHERE tgfoid = to_regproc('interlock_move.note_write') AND tgenabled = 'A')";

const UNWATCHED: &str = "
    SELECT DISTINCT format(
        'CREATE OR REPLACE TRIGGER interlock_move AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
         WHEN (current_setting(''interlock_move.is_mover'', true) IS DISTINCT FROM ''on'')
         EXECUTE FUNCTION interlock_move.note_write(%L);
         ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER interlock_move', id::regclass, form)
    FROM form WHERE id NOT IN (TABLE watched)";

const UNTOUCHED: &str = "
    SELECT name FROM family GROUP BY name HAVING bool_and(
        id IN (TABLE watched) AND (id IN (SELECT to_regclass(name) FROM interlock_move.written)) IS FALSE)";

async fn is_watching(destination: &mut Destination) -> Result<bool> {
    let sql = "SELECT to_regclass('interlock_move.written') IS NOT NULL";
    destination.repeatably(async |group| Ok(group.query_one(sql, &[]).await?.get(0))).await
}

async fn ask(sql: &str, tables: &[Table], destination: &mut Destination) -> Result<Vec<String>> {
    let (sql, names) =
        (FAMILIES.to_owned() + sql, Vec::from_iter(tables.iter().map(|it| &it.name)));
    let rows =
        destination.repeatably(async |group| Ok(group.query(&sql, &[&names]).await?)).await?;
    Ok(rows.iter().map(|it| it.get(0)).collect())
}

/// Forgets the writes so far, and notes all later ones.
pub async fn watch(tables: &[Table], destination: &mut Destination) -> Result<()> {
    let first =
        if is_watching(destination).await? { "DELETE FROM interlock_move.written" } else { CREATE };
    destination
        .commit(Work::Statements(&[Statement::new(first.into())]), destination.stage)
        .await?;
    let triggers =
        Vec::from_iter(ask(UNWATCHED, tables, destination).await?.into_iter().map(Statement::new));
    for some in triggers.chunks(TABLES_PER_STEP) {
        destination.commit(Work::Statements(some), destination.stage).await?;
    }
    Ok(())
}

/// The names of the tables that only the move has written since [`watch`].
pub async fn untouched(tables: &[Table], destination: &mut Destination) -> Result<Vec<String>> {
    match is_watching(destination).await? {
        true => ask(UNTOUCHED, tables, destination).await,
        false => Ok(Vec::new()),
    }
}

/// Ends the move in the group, but leaves the triggers, which do nothing from then on. It waits for no reader of their tables.
pub const DISARM: &str = "
    DROP TABLE IF EXISTS interlock_move.progress, interlock_move.tables, interlock_move.checks, interlock_move.alike;
    DROP FUNCTION IF EXISTS interlock_move.note_schema_change CASCADE;
    CREATE OR REPLACE FUNCTION interlock_move.note_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
