//! Finds a table that is shorter than its indexes say, where `extents.rs` has no note to tell by.
//!
//! A vacuum takes rows out of every index before it shortens their table. If a disk loses the WAL of both
//! and keeps the shorter file, the index either points past its end, or has pages from after the WAL's end.
//! The commit of a rewrite empties the old files of a table and of its indexes, and no index is ever empty.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use super::Postgres;
use super::wal::{PAGE_BYTES, any_page, relation_in_use, relation_name, u32_at};
use crate::error::{Context, Result, failed};
use crate::storage::data_dir::PG;
use crate::storage::files::in_background;

// These are as in `bufpage.h`, `itup.h` and `nbtree.h`.
const LOWER_AT: usize = 12;
const POINTERS_AT: usize = 24;
const NEXT_PAGE_AT: usize = 8180;
const FLAGS_AT: usize = 8188;
const IS_LEAF: usize = 1;
const IS_DELETED_OR_HALF_DEAD: usize = 4 | 16;
/// `INDEX_ALT_TID_MASK` and `BT_IS_POSTING`.
const HAS_LIST: usize = 0x2000;
const LIST_LENGTH_MASK: usize = 0x0fff;

/// Looks at the tables whose files have these `names`, each by the smallest B-tree that has all its rows,
/// or else by the largest partial one.
pub async fn shortened_table(postgres: &Postgres, names: &[String]) -> Result<Option<String>> {
    const INDEXED: &str = "
        SELECT DISTINCT ON (indrelid)
            indrelid::regclass::text, pg_relation_filepath(indrelid), pg_relation_filepath(indexrelid)
        FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
        WHERE indisvalid AND indisready AND amname = 'btree'
          AND relkind = 'i' AND relpersistence = 'p'
          AND replace(pg_relation_filepath(indrelid), '/', '_') = ANY ($1)
        ORDER BY indrelid, indpred IS NOT NULL, -relpages * (indpred IS NOT NULL)::int, relpages";
    if names.is_empty() {
        return Ok(None);
    }
    let client = postgres.connect().await?;
    for row in client.query(INDEXED, &[&names]).await.map_err(failed("read the catalog"))? {
        let path = |column| Some(postgres.dir.path(PG).join(row.get::<_, Option<&str>>(column)?));
        let is_short = async || match path(1).zip(path(2)) {
            Some((table, index)) => {
                in_background(move || points_past(&index, &table).on("read", &index)).await
            }
            None => Ok(false),
        };
        if is_short().await? {
            // A vacuum may have run since the recovery, and left its changes to the index in memory.
            client.batch_execute("CHECKPOINT").await.map_err(failed("take a checkpoint"))?;
            if is_short().await? {
                return Ok(Some(row.get(0)));
            }
        }
    }
    Ok(None)
}

/// An index with one of these `names` that lacks its first page, which each of PostgreSQL's own kinds is built with.
pub async fn emptied_index(postgres: &Postgres, names: &[String]) -> Result<Option<String>> {
    const INDEXES: &str = "
        SELECT pg_relation_filepath(oid) FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indisvalid AND relam < 16384 AND relkind = 'i' AND relpersistence = 'p'
          AND replace(pg_relation_filepath(oid), '/', '_') = ANY ($1)";
    if names.is_empty() {
        return Ok(None);
    }
    let rows = postgres.connect().await?.query(INDEXES, &[&names]).await;
    let mut emptied = Vec::new();
    for row in rows.map_err(failed("read the catalog"))? {
        let Some(file) = row.get::<_, Option<&str>>(0).map(Path::new) else { continue };
        let path = postgres.dir.path(PG).join(file);
        if !in_background(move || has_first_page(&path).on("read", &path)).await? {
            emptied.push(relation_name(file));
        }
    }
    // One may have been dropped or rebuilt since that query.
    relation_in_use(postgres, &emptied).await
}

/// Recovery may have put later pages into an empty file, with zeroes before them.
fn has_first_page(index: &Path) -> io::Result<bool> {
    let mut header = [0; POINTERS_AT];
    match fs::File::open(index).and_then(|mut file| file.read_exact(&mut header)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Ok(false)
        }
        read => read.map(|()| header != [0; POINTERS_AT]),
    }
}

/// Whether a B-tree has an entry for a page that its table's files lack.
pub fn points_past(index: &Path, table: &Path) -> io::Result<bool> {
    let pages = || segments(table).map(|(_, bytes)| bytes / PAGE_BYTES).sum::<u64>();
    let (pages_before, mut last) = (pages(), None);
    for (segment, _) in segments(index) {
        let read = any_page(&segment, 0..u64::MAX, |page| {
            last = last.max(last_table_page(page));
            false
        });
        match read {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            read => read?,
        };
    }
    Ok(last.is_some_and(|last| last >= pages_before.max(pages())))
}

/// A relation's files and their sizes.
fn segments(first: &Path) -> impl Iterator<Item = (PathBuf, u64)> {
    let later = (1..u32::MAX).map(|number| first.with_extension(number.to_string()));
    let paths = std::iter::once(first.to_owned()).chain(later);
    paths.map_while(|path| fs::metadata(&path).ok().map(|it| (path, it.len())))
}

/// The last page of the table to which this page of a B-tree points.
fn last_table_page(page: &[u8]) -> Option<u64> {
    let word = |at: usize| Some(usize::from(u16::from_ne_bytes(*page.get(at..)?.first_chunk()?)));
    let block = |at: usize| Some(word(at)? << 16 | word(at + 2)?);
    if word(FLAGS_AT)? & (IS_LEAF | IS_DELETED_OR_HALF_DEAD) != IS_LEAF {
        return None;
    }
    let has_high_key = u32_at(page, NEXT_PAGE_AT) != 0;
    let pointers = (POINTERS_AT..word(LOWER_AT)?).step_by(4).skip(has_high_key.into());
    let last_of = |pointer| {
        let entry = Some(word(pointer)? & 0x7fff).filter(|&at| at > 0)?;
        let (offset, info) = (word(entry + 4)?, word(entry + 6)?);
        match offset & info & HAS_LIST {
            0 => block(entry),
            _ => block(entry + block(entry)? + 6 * (offset & LIST_LENGTH_MASK).checked_sub(1)?),
        }
    };
    pointers.filter_map(last_of).max().map(|it| it as u64)
}
