//! All that differs between PostgreSQL 15 and 18. Only 15 has been built and tested.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;

use pgrx::PgRelation;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Oid};

use crate::transaction::guard::Counts;

/// `PgStat_SubXactStatus`.
#[repr(C)]
struct StatisticsLevel {
    nest_level: c_int,
    outer: *const StatisticsLevel,
    pending_drops: pg_sys::dlist_head,
    pending_drops_count: c_int,
    first: *const pg_sys::PgStat_TableXactStatus,
}

// What pgrx does not bind. Call those that can raise an error through `pg_guard_ffi_boundary`.
unsafe extern "C-unwind" {
    pub static XactLastCommitEnd: pg_sys::XLogRecPtr;
    pub fn multirange_deserialize(
        range_type: *mut pg_sys::TypeCacheEntry,
        value: *const pg_sys::varlena,
        count: *mut i32,
        ranges: *mut *mut *mut pg_sys::RangeType,
    );
    pub fn make_multirange(
        of_type: pg_sys::Oid,
        range_type: *mut pg_sys::TypeCacheEntry,
        count: i32,
        ranges: *mut *mut pg_sys::RangeType,
    ) -> *mut pg_sys::varlena;
    /// Compares the stored bytes.
    pub fn datumIsEqual(
        one: pg_sys::Datum,
        other: pg_sys::Datum,
        by_value: bool,
        length: c_int,
    ) -> bool;
    /// From 16 on, this takes the table as well.
    pub fn _bt_getroot(index: pg_sys::Relation, lock: c_int) -> pg_sys::Buffer;
    pub fn _bt_mkscankey(index: pg_sys::Relation, entry: pg_sys::IndexTuple) -> *mut c_void;
    pub fn _bt_compare(
        index: pg_sys::Relation,
        key: *mut c_void,
        page: pg_sys::Page,
        item: pg_sys::OffsetNumber,
    ) -> i32;
    fn pgstat_get_xact_stack_level(nest_level: c_int) -> *const StatisticsLevel;
    fn BackendIdGetProc(backend: c_int) -> *const pg_sys::PGPROC;
}

/// A page of a B-tree that is above the leaves.
pub struct BtreePage {
    /// Leaves are at 0.
    pub level: u32,
    /// The items that link to children.
    pub children: std::ops::RangeInclusive<pg_sys::OffsetNumber>,
}

impl BtreePage {
    /// # Safety
    /// `page` is a locked page of a B-tree.
    pub unsafe fn inner(page: pg_sys::Page) -> Option<Self> {
        /// `BTPageOpaqueData`.
        #[repr(C)]
        struct Trailer {
            left: pg_sys::BlockNumber,
            right: pg_sys::BlockNumber,
            level: u32,
            flags: u16,
        }
        const LEAF_OR_DELETED: u16 = 0b101;
        // SAFETY: as the caller promises.
        let (trailer, last) = unsafe {
            (
                &*pg_sys::PageGetSpecialPointer(page).cast::<Trailer>(),
                pg_sys::PageGetMaxOffsetNumber(page),
            )
        };
        // A page with a right neighbour keeps its upper bound as its first item.
        let children = if trailer.right == 0 { 1 } else { 2 }..=last;
        (trailer.flags & LEAF_OR_DELETED == 0 && !children.is_empty())
            .then_some(Self { level: trailer.level, children })
    }
}

/// The type of the client's next message, if it has arrived. Raises no error.
pub fn next_message() -> Option<u8> {
    // From 17 on, the first is `pq_buffer_remaining_data`.
    unsafe extern "C" {
        fn pq_buffer_has_data() -> bool;
        fn pq_peekbyte() -> c_int;
    }
    // SAFETY: with data in the buffer, peeking reads nothing from the socket.
    unsafe { pq_buffer_has_data().then(|| pq_peekbyte() as u8) }
}

/// Calls `visit` once for each relation that the transaction has written, with its counts.
pub fn written_tables(mut visit: impl FnMut(pg_sys::Oid, Counts)) {
    // SAFETY: these records live until their subtransaction ends, and `visit` writes no row.
    unsafe {
        let innermost = pg_sys::GetCurrentTransactionNestLevel();
        let innermost = pg_guard_ffi_boundary(|| pgstat_get_xact_stack_level(innermost));
        for level in std::iter::successors(innermost.as_ref(), |level| level.outer.as_ref()) {
            for table in std::iter::successors(level.first.as_ref(), |table| table.next.as_ref()) {
                if !std::ptr::eq((*table.parent).trans, table) {
                    continue;
                }
                // A truncation wipes out what outer levels counted.
                let levels = std::iter::successors(Some(table), |it| {
                    it.upper.as_ref().filter(|_| !it.truncdropped)
                });
                let counts = levels.fold(Counts::default(), |sum, it| Counts {
                    added: sum.added + it.tuples_inserted - it.tuples_deleted,
                    updated: sum.updated + it.tuples_updated,
                });
                // From 16 on, the field is `id`.
                visit((*table.parent).t_id, counts);
            }
        }
    }
}

/// Whether this transaction has written a row of the table, even one that it deleted again.
pub fn has_written(table: pg_sys::Oid) -> bool {
    // SAFETY: as in `written_tables`.
    unsafe {
        let innermost = pg_sys::GetCurrentTransactionNestLevel();
        let innermost = pg_guard_ffi_boundary(|| pgstat_get_xact_stack_level(innermost));
        std::iter::successors(innermost.as_ref(), |level| level.outer.as_ref())
            .flat_map(|level| std::iter::successors(level.first.as_ref(), |it| it.next.as_ref()))
            .any(|it| (*it.parent).t_id == table)
    }
}

/// The process that runs a transaction, or 0 if none does.
pub fn pid_of(transaction: pg_sys::VirtualTransactionId) -> i32 {
    // SAFETY: process records are in shared memory. From 17 on they go by `procNumber`.
    unsafe { BackendIdGetProc(transaction.backendId).as_ref().map_or(0, |process| process.pid) }
}

/// # Safety
/// `layout` outlives the result. From 18 on, the attributes lie after a compact copy of them.
pub unsafe fn attributes<'a>(layout: pg_sys::TupleDesc) -> &'a [pg_sys::FormData_pg_attribute] {
    // SAFETY: as the caller promises.
    unsafe { (*layout).attrs.as_slice((*layout).natts as usize) }
}

/// # Safety
/// `relation` is open. From 16 on, the field is `rd_locator.relNumber`.
pub unsafe fn file_number(relation: pg_sys::Relation) -> u32 {
    // SAFETY: as the caller promises.
    unsafe { (*relation).rd_node.relNode.to_u32() }
}

/// Replaces a version, waiting for whoever holds it. Returns whether the new one needs index
/// entries. From 16 on, summarizing indexes may need them even when the others do not.
///
/// # Safety
/// `relation` is open, and `new` has its layout.
pub unsafe fn update_version(
    relation: pg_sys::Relation,
    old: pg_sys::ItemPointer,
    new: pg_sys::HeapTuple,
) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::simple_heap_update(relation, old, new);
        !pg_sys::HeapTupleHeaderIsHeapOnly((*new).t_data)
    }
}

/// From 16 on, this takes a context for soft errors as well.
pub use pg_sys::range_serialize;

/// Sleeps until `socket` is ready for `event` or the latch is set, then serves interrupts.
pub fn wait_for_socket(socket: i32, event: u32) {
    let events = event | pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: every backend has a latch.
    unsafe {
        pg_sys::WaitLatchOrSocket(
            pg_sys::MyLatch,
            events as _,
            socket,
            -1,
            pg_sys::PG_WAIT_EXTENSION,
        );
        pg_sys::ResetLatch(pg_sys::MyLatch);
    }
    pgrx::check_for_interrupts!();
}

/// The record of every setting, placeholders included. Valid until a setting is next created.
pub fn guc_variables() -> &'static [*mut pg_sys::config_generic] {
    // SAFETY: PostgreSQL 15 hands out its own array. Later versions allocate a copy in the
    // current memory context.
    unsafe {
        #[cfg(feature = "pg15")]
        let (variables, count) = (pg_sys::get_guc_variables(), pg_sys::GetNumConfigOptions());
        #[cfg(not(feature = "pg15"))]
        let (variables, count) = {
            let mut count = 0;
            (pg_sys::get_guc_variables(&mut count), count)
        };
        std::slice::from_raw_parts(variables, count as usize)
    }
}

/// The record of one setting. PostgreSQL 15 does not export its own search.
pub fn find_guc(name: &std::ffi::CStr) -> Option<*mut pg_sys::config_generic> {
    // SAFETY: the records are sorted by name, without regard to case.
    let compare = |&variable: &*mut pg_sys::config_generic| unsafe {
        let known = std::ffi::CStr::from_ptr((*variable).name).to_bytes();
        let lower = u8::to_ascii_lowercase;
        known.iter().map(lower).cmp(name.to_bytes().iter().map(lower))
    };
    let variables = guc_variables();
    variables.binary_search_by(compare).ok().map(|found| variables[found])
}

/// Whether this backend holds the lock in exactly this mode.
pub fn is_lock_held(tag: &pg_sys::LOCKTAG, mode: pg_sys::LOCKMODE) -> bool {
    // SAFETY: a look-up in this backend's own lock table.
    unsafe {
        #[cfg(any(feature = "pg15", feature = "pg16"))]
        return pg_sys::LockHeldByMe(tag, mode);
        #[cfg(not(any(feature = "pg15", feature = "pg16")))]
        return pg_sys::LockHeldByMe(tag, mode, false);
    }
}

// What schema changes and sequences need, and pgrx does not bind.
unsafe extern "C-unwind" {
    fn find_inheritance_children(table: Oid, lock: c_int) -> *mut pg_sys::List;
    fn RelationGetPartitionKey(table: pg_sys::Relation) -> *const PartitionKey;
    fn nextval_internal(sequence: Oid, check_rights: bool) -> i64;
    fn SequenceChangePersistence(sequence: Oid, persistence: c_char);
    fn SetMatViewPopulatedState(view: pg_sys::Relation, populated: bool);
    fn transformIndexStmt(
        table: Oid,
        statement: *mut pg_sys::IndexStmt,
        source: *const c_char,
    ) -> *mut pg_sys::IndexStmt;
    pub fn RangeVarCallbackOwnsRelation(
        name: *const pg_sys::RangeVar,
        relation: Oid,
        former: Oid,
        argument: *mut c_void,
    );
}

/// A list of the OIDs of the tables that inherit directly from one. Takes no lock.
pub fn children_of(table: Oid) -> *mut pg_sys::List {
    // SAFETY: any OID may be looked up.
    unsafe { pg_guard_ffi_boundary(|| find_inheritance_children(table, pg_sys::NoLock as _)) }
}

/// PostgreSQL's own `nextval`, without its check of rights.
pub fn next_value(sequence: Oid) -> i64 {
    // SAFETY: it checks that the OID is a sequence's.
    unsafe { pg_guard_ffi_boundary(|| nextval_internal(sequence, false)) }
}

/// Moves a sequence's state to a file that a rollback would discard.
pub fn copy_to_new_file(sequence: Oid) {
    let persistence = pg_sys::RELPERSISTENCE_PERMANENT as _;
    // SAFETY: it checks that the OID is a sequence's, and locks it.
    unsafe { pg_guard_ffi_boundary(|| SequenceChangePersistence(sequence, persistence)) }
}

/// Gives a relation, which must be locked exclusively, an empty file. From 16 on, the function is
/// `RelationSetNewRelfilenumber`.
pub fn set_new_file(relation: &PgRelation) {
    // SAFETY: the relation is open.
    unsafe {
        pg_sys::RelationSetNewRelfilenode(relation.as_ptr(), (*relation.rd_rel).relpersistence)
    }
}

/// From 16 on, the second field is `rd_firstRelfilelocatorSubid`.
pub fn has_file_of_this_transaction(relation: &PgRelation) -> bool {
    relation.rd_createSubid != 0 || relation.rd_firstRelfilenodeSubid != 0
}

/// The start of `PartitionKeyData`. From 16 on, the strategy is an enum.
#[repr(C)]
pub struct PartitionKey {
    pub strategy: u8,
    columns: i16,
    expressions_and_operators: [*mut c_void; 6],
    types: *const Oid,
}

impl PartitionKey {
    pub fn types(&self) -> &[Oid] {
        // SAFETY: the key has a type for each of its columns.
        unsafe { std::slice::from_raw_parts(self.types, self.columns as usize) }
    }
}

/// The table must be partitioned.
pub fn partition_key(table: &PgRelation) -> &PartitionKey {
    // SAFETY: the key is kept with the open relation.
    unsafe { pg_guard_ffi_boundary(|| RelationGetPartitionKey(table.as_ptr())).as_ref() }
        .expect("the table is partitioned")
}

pub fn set_populated(view: &PgRelation, populated: bool) {
    // SAFETY: the view is open.
    unsafe { pg_guard_ffi_boundary(|| SetMatViewPopulatedState(view.as_ptr(), populated)) }
}

/// Enters an index in the catalogs and leaves its file unwritten. From 16 on, `DefineIndex` also
/// takes the number of partitions.
///
/// # Safety
/// `statement` was parsed from `source`, and `table` is its table, locked.
pub unsafe fn define_unbuilt_index(
    table: Oid,
    statement: *mut pg_sys::IndexStmt,
    source: *const c_char,
) -> Oid {
    let (none, altering, check, skip_build, quiet) = (Oid::INVALID, false, true, true, false);
    // SAFETY: as the caller promises.
    unsafe {
        let index = pg_guard_ffi_boundary(|| transformIndexStmt(table, statement, source));
        pg_sys::DefineIndex(
            table, index, none, none, none, altering, check, check, skip_build, quiet,
        )
        .objectId
    }
}

/// The process that uses a temporary schema. From 17 on, the number in its name is a `ProcNumber`.
pub fn owner_of_temporary_schema(schema: Oid) -> Option<i32> {
    // SAFETY: process records are in shared memory.
    unsafe { BackendIdGetProc(pg_sys::GetTempNamespaceBackendId(schema)).as_ref().map(|it| it.pid) }
}

pub type Mutator = unsafe extern "C-unwind" fn(*mut pg_sys::Node, *mut c_void) -> *mut pg_sys::Node;

/// Copies an expression or a query, with `mutator` applied to each child. From 16 on, the
/// functions end in `_impl` and declare the callback's arguments.
pub fn mutate_children(node: *mut pg_sys::Node, mutator: Mutator) -> *mut pg_sys::Node {
    type Undeclared = unsafe extern "C-unwind" fn() -> *mut pg_sys::Node;
    // SAFETY: PostgreSQL calls the mutator with a node and the context.
    unsafe {
        let mutator = Some(std::mem::transmute::<Mutator, Undeclared>(mutator));
        if pgrx::is_a(node, pg_sys::NodeTag::T_Query) {
            pg_sys::query_tree_mutator(node.cast(), mutator, null_mut(), 0).cast()
        } else {
            pg_sys::expression_tree_mutator(node, mutator, null_mut())
        }
    }
}

/// Enters a table in `COPY`'s range table, and checks the right to insert these columns. From 16
/// on, the rights are in an `RTEPermissionInfo`.
///
/// # Safety
/// `parser` is a parse state, and `columns` a list of the table's column numbers.
pub unsafe fn require_insert_rights(
    parser: *mut pg_sys::ParseState,
    table: &PgRelation,
    columns: *mut pg_sys::List,
) {
    // SAFETY: as the caller promises.
    unsafe {
        let (table, lock) = (table.as_ptr(), pg_sys::RowExclusiveLock as _);
        let item =
            pg_sys::addRangeTableEntryForRelation(parser, table, lock, null_mut(), false, false);
        let entry = &mut *(*item).p_rte;
        entry.requiredPerms = pg_sys::ACL_INSERT;
        for column in crate::backend::cells(columns) {
            let bit = column.int_value - pg_sys::FirstLowInvalidHeapAttributeNumber;
            entry.insertedCols = pg_sys::bms_add_member(entry.insertedCols, bit);
        }
        pg_sys::ExecCheckRTPerms((*parser).p_rtable, true);
    }
}

/// The defaults that `COPY` will evaluate for each row.
///
/// # Safety
/// `state` came from `BeginCopyFrom`, and outlives the result.
pub unsafe fn copy_defaults<'a>(state: pg_sys::CopyFromState) -> &'a mut [*mut pg_sys::ExprState] {
    /// The start of PostgreSQL 15's `CopyFromStateData`. From 16 on, `defaults` is by column.
    #[repr(C)]
    struct State {
        source: c_int,
        input: [*mut c_void; 2],
        line_ending: c_int,
        encoding: c_int,
        needs_transcoding: bool,
        conversion: Oid,
        table: pg_sys::Relation,
        columns_and_file: [*mut c_void; 2],
        is_program: bool,
        callback: *mut c_void,
        options: pg_sys::CopyFormatOptions,
        filters: [*mut c_void; 2],
        table_name: *const c_char,
        line_number: u64,
        column_and_value: [*const c_char; 2],
        memory: pg_sys::MemoryContext,
        default_count: i16,
        inputs_and_map: [*mut c_void; 3],
        defaults: *mut *mut pg_sys::ExprState,
    }
    // SAFETY: as the caller promises; the assertion catches a layout that has moved.
    unsafe {
        let state = &*state.cast::<State>();
        let name = (*(*state.table).rd_rel).relname.data.as_ptr();
        assert_eq!(state.table_name, name, "COPY's state is not laid out as expected");
        std::slice::from_raw_parts_mut(state.defaults, state.default_count as usize)
    }
}

/// Has SIGTERM end a background worker at its next safe point, as it does a backend. From 18 on,
/// the function is `pqsignal_be`.
pub fn serve_sigterm_at_interrupts() {
    unsafe extern "C-unwind" {
        fn die(signal: c_int);
    }
    // SAFETY: `die` is PostgreSQL's own handler.
    unsafe { pg_sys::pqsignal(libc::SIGTERM, Some(die)) };
}

/// Has PostgreSQL's lexer list the identifiers, strings and numbers in `source`.
pub fn tokens(source: *const c_char) -> Vec<String> {
    // `scanner.h` promises these numbers.
    const IDENT: c_int = 258;
    const FCONST: c_int = 260;
    const SCONST: c_int = 261;
    const ICONST: c_int = 266;
    unsafe extern "C-unwind" {
        fn base_yylex(
            value: *mut pg_sys::core_YYSTYPE,
            at: *mut c_int,
            scanner: *mut c_void,
        ) -> c_int;
    }
    /// `base_yy_extra_type`, with room for the parser's look-ahead, which starts as zeroes.
    #[repr(C)]
    #[derive(Default)]
    struct State(pg_sys::core_yy_extra_type, [usize; 16]);

    let (mut state, mut tokens) = (State::default(), Vec::new());
    // SAFETY: `source` is a C string, the state outlives the scanner, and a token's number says
    // which member of the union it has filled.
    unsafe {
        let (keywords, numbers) =
            (&raw const pg_sys::ScanKeywords, &raw const pg_sys::ScanKeywordTokens);
        let scanner =
            pg_sys::scanner_init(source, (&raw mut state).cast(), keywords, numbers.cast());
        loop {
            let (mut value, mut at) = (pg_sys::core_YYSTYPE::default(), 0);
            match pg_guard_ffi_boundary(|| base_yylex(&mut value, &mut at, scanner)) {
                0 => break,
                IDENT | FCONST | SCONST => tokens.push(crate::backend::text(value.str_).to_owned()),
                ICONST => tokens.push(value.ival.to_string()),
                _ => {}
            }
        }
        pg_sys::scanner_finish(scanner);
    }
    tokens
}
