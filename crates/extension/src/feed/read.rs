//! Reads a slot that this backend holds.

use interlock_changes::slot::Holder;
use interlock_feed::record::Value;
use interlock_feed::table::{Table, TypeNames};
use interlock_feed::{Database, Lsn, Options, Reader};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid};
use pgrx::{IntoDatum, PgSqlErrorCode};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::rows::MONEY_LOCALE;
use super::store::View;
use super::{describe, or_fail, slot_table, slots};
use crate::data::position;
use crate::pg::backend::{Local, Scratch};
use crate::pg::catalog;
use crate::pg::error::fail;
use crate::pg::tree::{c_text, word};

/// Row filters are written as SQL under these settings, and read under them.
pub fn filter_settings(has_money: bool) -> &'static [(&'static str, &'static str)] {
    const ALL: &[(&str, &str)] = &[
        MONEY_LOCALE,
        ("search_path", "pg_catalog, pg_temp"),
        ("standard_conforming_strings", "on"),
        ("array_nulls", "on"),
    ];
    if has_money { ALL } else { &ALL[1..] }
}

/// The row filters that this backend has run, by their text.
static FILTERS: Local<FxHashMap<String, pg_sys::SPIPlanPtr>> =
    Local::new(FxHashMap::with_hasher(FxBuildHasher));

pub struct Reading {
    pub name: String,
    pub reader: Reader,
    /// It has ended the reading, and the consumer has yet to be told.
    pub failure: Option<interlock_feed::Error>,
    /// The consumer's `lc_monetary`, unless that is this session's.
    money_locale: Option<String>,
}

impl Reading {
    /// Takes a slot, to read what follows both its confirmed position and `after`.
    pub fn start(
        name: String,
        after: Position,
        options: Options,
        holder: Holder,
        money_locale: Option<String>,
    ) -> Self {
        if after > position::visible() {
            let message = format!(
                "requested starting point {} is ahead of the group's position {}",
                Lsn::end_of(after),
                Lsn::end_of(position::visible())
            );
            fail(PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        let slot = slots::take(&name, holder);
        let reader = Reader::new(&slot.plugin, options, slot.confirmed.max(after));
        let reader = reader.and_then(|it| it.check(&mut View::newest()).map(|()| it));
        let reader = or_fail(reader.inspect_err(|_| slots::release(&name)));
        Self { name, reader, failure: None, money_locale }
    }

    /// Appends to a stream of messages for as long as `goes_on` says after each step. Returns whether
    /// there may be more.
    pub fn read(
        &mut self,
        messages: &mut Vec<u8>,
        mut goes_on: impl FnMut(&Reader, &mut Vec<u8>) -> bool,
    ) -> interlock_feed::Result<bool> {
        let mut view = View::newest();
        // Only its holder advances a slot, and never past its reader. So the view lacks nothing.
        slots::held(&self.name, slot_table::read(&view).remove(&self.name));
        self.reader.check(&mut view)?;
        let (memory, mut has_more) = (Scratch::new(), Ok(true));
        let locale = self.money_locale.as_deref().map(|it| ("lc_monetary", it));
        catalog::with_settings(locale.as_slice(), || {
            while memory.run(|| {
                has_more = self.reader.step(&mut view, messages);
                has_more == Ok(true) && goes_on(&self.reader, messages)
            }) {}
        });
        memory.free();
        has_more
    }
}

impl Database for View {
    fn batch_after(&mut self, position: Position) -> Option<(Position, i64, Vec<u8>)> {
        View::batch_after(self, position)
            .map(|(heading, batch)| (heading.end, heading.pieces, batch))
    }

    fn end(&mut self) -> Position {
        View::end(self).unwrap_or_default()
    }

    fn piece(&mut self, id: i64, number: u32) -> Vec<u8> {
        View::piece(self, id, number).unwrap_or_else(|| {
            fail(PgSqlErrorCode::ERRCODE_DATA_CORRUPTED, "table interlock.feed has lost a row")
        })
    }

    fn type_names(&mut self, oid: u32, modifier: i32) -> TypeNames {
        describe::type_names(oid.into(), modifier)
    }

    fn quote(&mut self, name: &str) -> String {
        // SAFETY: it takes and returns a C string.
        word(unsafe { pg_sys::quote_identifier(c_text(name)) }).into()
    }

    fn timestamp(&mut self, time: i64) -> String {
        // SAFETY: it returns a C string, which is copied before the next call.
        word(unsafe { pg_sys::timestamptz_to_str(time) }).into()
    }

    fn money(&mut self, amount: i64) -> String {
        // SAFETY: that function takes such a number, and returns a C string.
        word(unsafe { pg_sys::OidOutputFunctionCall(pg_sys::F_CASH_OUT.into(), amount.into()) })
            .into()
    }

    fn publication(&mut self, name: &str) -> Option<u32> {
        // SAFETY: any name may be looked up.
        let oid = unsafe { pg_sys::get_publication_oid(c_text(name), true) };
        (oid != Oid::INVALID).then(|| oid.to_u32())
    }

    fn publishes(&mut self, publication: u32, table: u32) -> bool {
        let sql = c"SELECT 1 FROM pg_publication p, pg_get_publication_tables(pubname) it WHERE p.oid = $1[1]
                    AND it.relid IN (SELECT $1[2] UNION SELECT relid::oid FROM pg_partition_ancestors($1[2]))";
        !catalog::query(sql, &[publication.into(), table.into()]).is_empty()
    }

    fn passes(&mut self, table: &Table, filter: &str, row: &[Value]) -> bool {
        let texts =
            row.iter().map(|it| if let Value::Text(text) = it { Some(*text) } else { None });
        let mut row = texts.collect::<Vec<_>>().into_datum().expect("a list is never null");
        // SAFETY: a filter takes one `text[]`, and returns one boolean that is not null.
        catalog::with_settings(filter_settings(!table.money().is_empty()), || unsafe {
            pg_sys::SPI_connect();
            let plan = FILTERS.with(|all| all.get(filter).copied()).unwrap_or_else(|| {
                let plan = pg_sys::SPI_prepare(c_text(filter), 1, &mut { pg_sys::TEXTARRAYOID });
                pg_sys::SPI_keepplan(plan);
                FILTERS.with(|all| *all.entry(filter.into()).or_insert(plan))
            });
            pg_sys::SPI_execute_plan(plan, &mut row, std::ptr::null(), true, 1);
            let result = &*pg_sys::SPI_tuptable;
            let passes = pg_sys::SPI_getbinval(*result.vals, result.tupdesc, 1, &mut false);
            pg_sys::SPI_finish();
            passes.value() != 0
        })
    }
}
