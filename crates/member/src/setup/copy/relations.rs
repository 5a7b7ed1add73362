//! A plain server leaves neither a manifest nor a seal. But its catalog and its indexes say how long its
//! files must be at least, which shows most copies that were cut short.

use std::path::Path;

use super::Workplace;
use super::wholeness::Doubt;
use crate::error::{Context, Result};
use crate::postgres::index_reach::points_past;

/// The relations whose file is missing, or lacks the first page that every index has.
const MISSING: &str = "
    SELECT oid::regclass FROM pg_class
    WHERE relpersistence = 'p' AND pg_relation_filepath(oid) IS NOT NULL
      AND (pg_stat_file(pg_relation_filepath(oid), true) IS NULL
           OR relkind = 'i' AND relam < 16384 AND pg_relation_size(oid) < 8192)";

/// The relations that are shorter than `relpages`, each after the number of rows that its server has counted,
/// if it has. A `TRUNCATE` in place keeps `relpages`, and restored statistics bring another server's.
const SHORT: &str = "
    SELECT concat(CASE WHEN relkind IN ('r', 'm') AND (n_live_tup > 0 OR analyze_count > 0) THEN n_live_tup END,
                  ' ', oid::regclass)
    FROM pg_class LEFT JOIN pg_stat_all_tables ON relid = oid
    WHERE relpersistence = 'p' AND pg_relation_filepath(oid) IS NOT NULL
      AND pg_relation_size(oid) / 8192 < relpages";

/// The file of each table, that of its smallest B-tree, and its name.
const INDEXED: &str = "
    SELECT DISTINCT ON (indrelid)
        concat_ws(' ', pg_relation_filepath(indrelid), pg_relation_filepath(indexrelid), indrelid::regclass)
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
    WHERE indisvalid AND amname = 'btree' AND relkind = 'i' AND relpersistence = 'p'
    ORDER BY indrelid, indpred IS NOT NULL, relpages";

/// Of a database that was shut down, and so has no WAL to replay.
pub fn doubts_of_lengths(database: &Path, place: &impl Workplace) -> Result<Vec<Doubt>> {
    let missing = place.ask(MISSING)?;
    if !missing.is_empty() {
        return Ok(vec![format!("the file of {} is missing or empty", missing.join(" and of "))]);
    }
    let mut doubts = Vec::new();
    for line in place.ask(INDEXED)? {
        let [table, index, name] = Vec::from_iter(line.splitn(3, ' '))[..] else { continue };
        if points_past(&database.join(index), &database.join(table)).on("read", database)? {
            doubts.push(format!("the file of {name} is shorter than its index says"));
        }
    }
    let short = short_of_rows(place)?;
    if !short.is_empty() {
        doubts.push(format!(
            "the file of {} is shorter than its catalog says (if only the statistics are wrong, run \
             ANALYZE on the original server, and copy it again)",
            short.join(" and of ")
        ));
    }
    Ok(doubts)
}

/// Those of [`SHORT`] that cannot show exactly the rows which their server has counted.
fn short_of_rows(place: &impl Workplace) -> Result<Vec<String>> {
    let lines = place.ask(SHORT)?;
    let (uncounted, counted): (Vec<_>, Vec<_>) =
        lines.iter().filter_map(|it| it.split_once(' ')).partition(|(rows, _)| rows.is_empty());
    // No index can answer for `xmin`.
    let query =
        |(rows, name): &(&str, &str)| format!("SELECT count(xmin) = {rows} FROM ONLY {name};\n\n");
    let answers = match counted.is_empty() {
        true => Vec::new(),
        false => place.ask(&String::from_iter(counted.iter().map(query)))?,
    };
    let is_whole = |number: usize| answers.get(number).is_some_and(|it| it == "t");
    let lacking = counted.iter().enumerate().filter(|it| !is_whole(it.0)).map(|it| it.1);
    Ok(lacking.chain(&uncounted).map(|(_, name)| (*name).to_owned()).collect())
}
