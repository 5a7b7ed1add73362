//! Turns the steps of a history into records with values as text.

use interlock_changes::history::Step;
use interlock_feed::record::{Action, Record, Row, Value};
use pgrx::pg_sys::{self, Oid};

use super::record;
use crate::data::table::{Table, Tuple};
use crate::data::values::fields;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::sys;

/// A row with more text would not fit in a value of PostgreSQL's on its way out. Consumers stop at it.
const ROW_BYTES_MAX: usize = 512 << 20;

/// Amounts are recorded under this setting, and each reader writes them in its consumer's locale.
pub const MONEY_LOCALE: (&str, &str) = ("lc_monetary", "C");

/// Records the rows of one table, for one applier.
pub struct RowRecorder {
    number: u32,
    columns: Vec<Column>,
    has_full_identity: bool,
    has_money: bool,
    /// The group has a format in which an unreadable row names its table.
    is_supplemented: bool,
    /// Whether to expect that a value has no text, which costs a subtransaction for each row.
    is_wary: bool,
}

struct Column {
    /// Its place in a row, dropped columns included.
    at: usize,
    output: pg_sys::FmgrInfo,
    is_identity: bool,
}

impl Column {
    /// The text lasts as long as the current memory context.
    fn value<'a>(&mut self, row: &Tuple) -> Value<'a> {
        let Some(datum) = row.get(self.at) else { return Value::Null };
        // SAFETY: it is the output function of the value's type, which returns a C string.
        let text = unsafe {
            std::ffi::CStr::from_ptr(pg_sys::OutputFunctionCall(&mut self.output, datum))
        };
        let mended = || crate::pg::tree::word(crate::pg::tree::c_text(&text.to_string_lossy()));
        Value::Text(text.to_str().unwrap_or_else(|_| mended()))
    }
}

impl RowRecorder {
    /// The current memory context must outlive the result.
    pub fn open(table: Oid, is_wary: bool) -> Self {
        let (described, number) = record::table(table);
        let is_supplemented = described.0.supplement.is_some();
        let (has_money, described) = (!described.0.money().is_empty(), &described.0.relation);
        let columns = described.columns.iter().map(|column| {
            let (mut function, mut output) = Default::default();
            // SAFETY: these fill in their last arguments.
            unsafe {
                pg_sys::getTypeOutputInfo(column.type_oid.into(), &mut function, &mut false);
                pg_sys::fmgr_info(function, &mut output);
            }
            let (at, is_identity) = (usize::from(column.number) - 1, column.is_identity);
            Column { at, output, is_identity }
        });
        let (columns, has_full_identity) = (columns.collect(), described.has_full_identity());
        Self { number, columns, has_full_identity, has_money, is_supplemented, is_wary }
    }

    fn has_identity(&self) -> bool {
        self.has_full_identity || self.columns.iter().any(|it| it.is_identity)
    }

    /// The values are read into the current memory context.
    pub fn record_step(&mut self, table: &Table, step: Step) {
        let read = |fields| {
            let mut row = Tuple::default();
            row.clear(table.columns.len());
            table.read(fields, &mut row);
            row
        };
        match step {
            Step::Insert(new) => self.record(Action::Insert, None, Some(&read(new)), |_| false),
            Step::Delete { old } => {
                let old = self.has_identity().then(|| read(old));
                self.record(Action::Delete, old.as_ref(), None, |_| false);
            }
            Step::Update { old, new } => {
                let old = (self.has_full_identity || !old.is_empty()).then(|| read(old));
                let sent: Vec<_> = fields(new).map(|it| it.0).collect();
                let is_unchanged = |it: &Column| sent.binary_search(&it.at).is_err();
                self.record(Action::Update, old.as_ref(), Some(&read(new)), is_unchanged);
            }
        }
    }

    fn record(
        &mut self,
        action: Action,
        old: Option<&Tuple>,
        new: Option<&Tuple>,
        is_unchanged: impl Fn(&Column) -> bool,
    ) {
        let mut row = Row { table: self.number, action, old: None, new: None };
        let columns = &mut self.columns;
        let mut render = || {
            row.old = old.map(|old| {
                let value =
                    |it: &mut Column| if it.is_identity { it.value(old) } else { Value::Null };
                columns.iter_mut().map(value).collect()
            });
            row.new = new.map(|new| {
                let value = |it: &mut Column| {
                    if is_unchanged(it) { Value::Unchanged } else { it.value(new) }
                };
                columns.iter_mut().map(value).collect()
            });
        };
        let has_money = self.has_money;
        let render = || match has_money {
            true => crate::pg::catalog::with_settings(&[MONEY_LOCALE], render),
            false => render(),
        };
        let mut failure = None;
        match self.is_wary {
            true => failure = Subtransaction::attempt(|_undone| with_portable_output(render)).err(),
            false => with_portable_output(render),
        }
        let values = row.old.iter().chain(&row.new).flatten();
        let bytes: usize =
            values.map(|it| if let Value::Text(text) = it { text.len() } else { 0 }).sum();
        let failure =
            failure.as_deref().or((bytes > ROW_BYTES_MAX).then_some("a row is too large"));
        record::push(&match failure {
            None => Record::Row(row),
            Some(why) if self.is_supplemented => {
                Record::UnreadableRow { table: self.number, action, why }
            }
            Some(why) => Record::Unreadable(why),
        });
    }
}

/// Runs `run` while values are written in the forms that any PostgreSQL reads back exactly. This is done
/// for each row, so it goes past the machinery of settings.
pub(super) fn with_portable_output<R>(run: impl FnOnce() -> R) -> R {
    struct Styles([i32; 4]);
    impl Styles {
        fn swap(&mut self) {
            let variables = [
                &raw mut pg_sys::DateStyle,
                &raw mut pg_sys::IntervalStyle,
                &raw mut pg_sys::extra_float_digits,
                &raw mut sys::bytea_output,
            ];
            // SAFETY: plain globals.
            variables.into_iter().zip(&mut self.0).for_each(|(it, ours)| unsafe { it.swap(ours) });
        }
    }
    impl Drop for Styles {
        fn drop(&mut self) {
            self.swap();
        }
    }
    let hex = sys::ByteaOutputType::BYTEA_OUTPUT_HEX;
    let mut styles =
        Styles([pg_sys::USE_ISO_DATES, pg_sys::INTSTYLE_POSTGRES, 1, hex].map(|it| it as _));
    styles.swap();
    run()
}
