//! A plain server leaves neither a manifest nor a seal. But its catalog and its indexes say how long its
//! files must be at least, which shows most copies that were cut short.

use std::path::Path;

use super::Workplace;
use super::wholeness::Doubt;
use crate::error::{Context, Result};
use crate::postgres::index_reach::points_past;

/// A relation whose file is missing, or shorter than at its last vacuum, or than the first page that
/// every index has. A truncation lowers `relpages` too.
const SHORT: &str = "
    SELECT oid::regclass FROM pg_class
    WHERE relpersistence = 'p' AND pg_relation_filepath(oid) IS NOT NULL
      AND (pg_stat_file(pg_relation_filepath(oid), true) IS NULL
           OR pg_relation_size(oid) / 8192 < greatest(relpages, (relkind = 'i' AND relam < 16384)::int))
    LIMIT 1";

/// The file of each table, that of its smallest B-tree, and its name.
const INDEXED: &str = "
    SELECT DISTINCT ON (indrelid)
        concat_ws(' ', pg_relation_filepath(indrelid), pg_relation_filepath(indexrelid), indrelid::regclass)
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
    WHERE indisvalid AND amname = 'btree' AND relkind = 'i' AND relpersistence = 'p'
    ORDER BY indrelid, indpred IS NOT NULL, relpages";

/// Of a database that was shut down, and so has no WAL to replay.
pub fn doubt_of_lengths(database: &Path, place: &impl Workplace) -> Result<Option<Doubt>> {
    if let Some(name) = place.ask(SHORT)?.pop() {
        return Ok(Some(format!(
            "the file of {name} is missing, or shorter than its catalog says"
        )));
    }
    for line in place.ask(INDEXED)? {
        let [table, index, name] = Vec::from_iter(line.splitn(3, ' '))[..] else { continue };
        if points_past(&database.join(index), &database.join(table)).on("read", database)? {
            return Ok(Some(format!("the file of {name} is shorter than its index says")));
        }
    }
    Ok(None)
}
