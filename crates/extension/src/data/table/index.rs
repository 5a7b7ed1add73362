//! What there is to know about an index.

use std::ffi::c_void;
use std::ptr::null_mut;
use std::rc::Rc;

use interlock_writeset::Key;
use pgrx::pg_sys::{self, FormData_pg_attribute, Node, Oid, Relation};
use pgrx::{PgSqlErrorCode, pg_guard};

use super::bounds::Bounds;
use super::stage::Stage;
use crate::data::keys::{Constraint, PrefixColumn};
use crate::data::sandbox::is_user_code;
use crate::data::values::{Type, exposes_oids, is_founding};
use crate::pg::backend::{cells, pointers, text, walk};
use crate::pg::error::fail;
use crate::pg::{catalog, compat};

pub struct Index {
    pub oid: Oid,
    /// The table's column for each of the index's, or `None` for an expression.
    pub columns: Vec<Option<usize>>,
    /// The type of each of those, which need not be the type that the index stores.
    pub types: Vec<Rc<Type>>,
    /// How many of those are keys, and not merely included.
    pub keys: usize,
    /// The table's columns that the keys and the predicate read.
    reads: Vec<usize>,
    pub is_btree: bool,
    pub bounds: Bounds,
    /// These two do not hold for a key `WITHOUT OVERLAPS`, whose entries clash without being equal.
    pub is_primary: bool,
    pub is_unique: bool,
    /// It is such a key. That counts as an exclusion constraint which foreign keys can refer to.
    is_temporal: bool,
    pub is_immediate: bool,
    /// If not, some rows may lack entries, or be unable to have any.
    pub is_valid: bool,
    /// How far a check of its constraint on this member can be trusted.
    pub coverage: Coverage,
    /// It has an expression or a predicate.
    pub is_computed: bool,
    /// One of those calls something that is not built in, or goes through text, whose form can
    /// depend on settings.
    pub runs_user_code: bool,
    /// Its entries are computed at the origin, and travel with their rows. That is so for every
    /// computed index, unless it exposes each member's own OIDs. A user's function may still turn
    /// out to do so ([`OpenIndexes::exposes_oids`](super::OpenIndexes::exposes_oids)).
    pub sends_entries: bool,
    /// It is the copy that `REINDEX CONCURRENTLY` is making on this member.
    pub is_spare: bool,
    /// The expressions and the predicate as text, if they run a user's code.
    definition: Option<String>,
    pub constraint: Option<Constraint>,
    /// The leading columns by which a SERIALIZABLE transaction's read can be narrowed.
    pub prefix: Vec<PrefixColumn>,
    /// An applier can find rows with it.
    pub can_find: bool,
}

/// Whether the check of a constraint finds every row that nobody is touching.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coverage {
    /// It does, or nothing rests on this index.
    Complete,
    /// It does for snapshots that see this transaction, which added the older rows or came later.
    Since(pg_sys::TransactionId),
    /// It may not, and the log does not rely on it yet.
    Pending,
    /// It may not, although the log relies on it.
    Broken,
}

impl Coverage {
    /// # Safety
    /// The index is open.
    unsafe fn of(index: Relation) -> Self {
        // SAFETY: an open index has its rows in `pg_class` and `pg_index`.
        let (stage, flags, changed_by) = unsafe {
            let header = &*(*(*index).rd_indextuple).t_data;
            (Stage::of_class(&*(*index).rd_rel), &*(*index).rd_index, header.t_choice.t_heap.t_xmin)
        };
        match (stage, flags.indisvalid) {
            _ if !flags.indisunique && !flags.indisexclusion => Self::Complete,
            (Stage::Spare, _) => Self::Complete,
            (Stage::Filled, _) => Self::Since(changed_by),
            (_, true) if flags.indcheckxmin => Self::Since(changed_by),
            (_, true) => Self::Complete,
            (Stage::Unfilled, false) => Self::Pending,
            (Stage::Settled | Stage::Flawed, false) => Self::Broken,
        }
    }

    /// Whether a check by the running transaction may have missed such a row.
    pub fn is_doubtful(self) -> bool {
        match self {
            Self::Complete => false,
            // Its earlier statements had older snapshots.
            Self::Since(_) if crate::pg::isolation::is_read_committed() => true,
            // SAFETY: a transaction is running.
            Self::Since(xid) => unsafe {
                pg_sys::XidInMVCCSnapshot(xid, pg_sys::GetTransactionSnapshot())
            },
            Self::Pending | Self::Broken => true,
        }
    }
}

impl Index {
    /// Whether a user has defined one of its types. Those can change in place, as when a label is renamed.
    pub fn has_users_types(&self) -> bool {
        self.types.iter().any(|it| it.base.to_u32() >= pg_sys::FirstNormalObjectId)
    }

    /// Whether a foreign key could refer to its columns.
    pub fn is_referable(&self) -> bool {
        (self.is_unique || self.is_temporal) && !self.is_computed
    }

    /// Whether it is unique, and entries that differ get different keys.
    pub fn has_exact_keys(&self) -> bool {
        self.is_unique && self.constraint.as_ref().is_some_and(|it| it.is_exact)
    }

    /// Whether it is unique, and entries that differ may get the same key.
    pub fn has_shared_keys(&self) -> bool {
        self.is_unique && !self.has_exact_keys()
    }

    /// Whether it enforces an exclusion constraint.
    pub fn excludes(&self) -> bool {
        !self.is_unique && self.constraint.is_some()
    }

    /// `None` if the index takes no entries yet, or no longer.
    ///
    /// # Safety
    /// The index belongs to a locked table that has these columns.
    pub unsafe fn describe(
        oid: Oid,
        table: Key,
        declared: &[FormData_pg_attribute],
    ) -> Option<Self> {
        // SAFETY: the index is open while it is read, and has as many columns as its row says.
        unsafe {
            let relation = crate::data::blockers::open_relation(oid, pg_sys::AccessShareLock);
            let row = &*(*relation).rd_index;
            let index = row.indisready.then(|| Self::read(relation, table, declared));
            pg_sys::relation_close(relation, pg_sys::AccessShareLock as _);
            index
        }
    }

    unsafe fn read(relation: Relation, table: Key, declared: &[FormData_pg_attribute]) -> Self {
        // SAFETY: the index is open, and has as many columns and expressions as its row says.
        unsafe {
            let row = &*(*relation).rd_index;
            let numbers = std::slice::from_raw_parts(
                (&raw const (*(*relation).rd_index).indkey.values).cast::<i16>(),
                row.indnatts as usize,
            );
            let columns: Vec<_> = numbers.iter().map(|&it| (it as usize).checked_sub(1)).collect();
            let keys = row.indnkeyatts as usize;
            let trees @ [expressions, _] = written_trees(relation);
            let is_computed = trees.iter().any(|tree| !tree.is_null());

            let mut expressions = pointers::<Node>(expressions.cast());
            let types: Vec<_> = columns
                .iter()
                .map(|column| match column {
                    Some(column) => Type::of(declared[*column].atttypid),
                    None => Type::of(pg_sys::exprType(expressions.next().expect("an expression"))),
                })
                .collect();
            let mut mentioned = null_mut();
            trees.iter().for_each(|&tree| pg_sys::pull_varattnos(tree, 1, &mut mentioned));
            let mentions = |number| {
                pg_sys::bms_is_member(
                    number - pg_sys::FirstLowInvalidHeapAttributeNumber,
                    mentioned,
                )
            };
            let reads = (0..declared.len())
                .filter(|&it| {
                    columns[..keys].contains(&Some(it)) || mentions(it as i32 + 1) || mentions(0)
                })
                .collect();

            let runs_user_code = trees.iter().any(|&tree| walk(calls_user_code, tree));
            // Its name could mean another index on another member.
            let is_spare = Stage::of_class(&*(*relation).rd_rel) == Stage::Spare;
            let is_btree = (*(*relation).rd_rel).relam == pg_sys::BTREE_AM_OID;
            // An index that was built around broken update chains may lack rows.
            let can_find = is_btree
                && row.indisvalid
                && !is_computed
                && (row.indisprimary || !row.indcheckxmin)
                && types[..keys].iter().all(|it| !it.follows_catalog && parts_always_compare(it))
                && !has_user_support(relation);
            Self {
                oid: (*relation).rd_id,
                keys,
                reads,
                is_primary: row.indisprimary && !row.indisexclusion,
                is_unique: row.indisunique && !row.indisexclusion,
                is_temporal: row.indisunique && row.indisexclusion,
                is_immediate: row.indimmediate,
                is_valid: row.indisvalid,
                coverage: Coverage::of(relation),
                is_computed,
                runs_user_code,
                sends_entries: !is_spare
                    && is_computed
                    && !trees.iter().any(|&tree| exposes_oids(tree)),
                is_spare,
                definition: runs_user_code.then(|| {
                    trees.map(|tree| text(pg_sys::nodeToString(tree.cast()))).join(" WHERE ")
                }),
                constraint: Constraint::of(relation, table, &numbers[..keys], &types[..keys]),
                prefix: PrefixColumn::all_of(relation, &columns[..keys], &types[..keys]),
                can_find,
                bounds: Bounds::of(relation, &types, keys),
                columns,
                types,
                is_btree,
            }
        }
    }

    /// Whether it is a spare, and so has the same entries as `original`.
    pub fn is_copy_of(&self, original: &Self) -> bool {
        self.is_spare
            && self.definition.is_some()
            && (&self.definition, &self.columns) == (&original.definition, &original.columns)
    }

    /// The table's columns that are keys of the index, in the index's order.
    pub fn key_columns(&self) -> impl Iterator<Item = usize> {
        self.columns[..self.keys].iter().flatten().copied()
    }

    /// Whether the work of indexing a value may grow with its size, and without limit.
    pub fn takes_values_apart(&self) -> bool {
        !self.is_btree && self.types.iter().any(|it| it.varies_in_length())
    }

    /// Whether its entries may hold values of one of these types, at any depth.
    pub fn holds_any(&self, types: &[Oid]) -> bool {
        fn holds(it: &Rc<Type>, types: &[Oid]) -> bool {
            types.contains(&it.base) || it.part_types().iter().any(|part| holds(part, types))
        }
        self.types.iter().any(|it| holds(it, types))
    }

    /// Whether an entry could be too large.
    pub fn may_overflow(&self) -> bool {
        self.is_bounded() || self.is_btree && self.types.iter().any(|it| it.varies_in_length())
    }

    /// Whether we allow it smaller values than PostgreSQL does.
    pub fn is_bounded(&self) -> bool {
        !self.bounds.columns.is_empty()
    }

    /// Refuses an entry with a value that is larger than we allow.
    ///
    /// # Safety
    /// `relation` is this index, and `value` gives what it takes in each column.
    pub unsafe fn check_bounds(
        &self,
        relation: Relation,
        value: impl Fn(usize) -> Option<pg_sys::Datum>,
    ) {
        // SAFETY: as the caller promises.
        if let Some(bytes) = unsafe { self.excess(value) } {
            // SAFETY: as above.
            let name = unsafe { text((*(*relation).rd_rel).relname.data.as_ptr()) };
            let bytes_max = self.bounds.bytes_max;
            let message =
                format!("value size {bytes} exceeds maximum {bytes_max} for index \"{name}\"");
            fail(PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED, message);
        }
    }

    /// The size of the first of an entry's values that is too large.
    ///
    /// # Safety
    /// `value` gives what this index takes in each column.
    pub unsafe fn excess(&self, value: impl Fn(usize) -> Option<pg_sys::Datum>) -> Option<usize> {
        // SAFETY: as the caller promises.
        let size =
            |&column: &usize| value(column).map(|it| unsafe { self.types[column].expand(it).1 });
        self.bounds.columns.iter().filter_map(size).find(|&bytes| bytes > self.bounds.bytes_max)
    }

    /// Whether an applier can go on without it. The others cannot fail to take an entry. A member
    /// that sets aside the index of a constraint takes no more rows for that table from clients.
    pub fn is_dispensable(&self) -> bool {
        !self.can_find
    }

    pub fn reads_any(&self, columns: &[usize]) -> bool {
        self.reads.iter().any(|column| columns.contains(column))
    }
}

/// Whether building one of a table's indexes may call a function that a user wrote.
///
/// # Safety
/// The table is open and locked.
pub unsafe fn has_index_on_user_code(table: Relation) -> bool {
    // SAFETY: the table's lock keeps its indexes, and each is open while it is read.
    unsafe {
        cells(pg_sys::RelationGetIndexList(table)).iter().any(|cell| {
            let index = catalog::open(cell.oid_value, pg_sys::AccessShareLock);
            has_user_support(index.as_ptr())
                || written_trees(index.as_ptr()).iter().any(|&tree| walk(calls_user_code, tree))
        })
    }
}

/// Whether one of the index's operator classes has a support function that a user wrote.
///
/// # Safety
/// The index is open.
unsafe fn has_user_support(index: Relation) -> bool {
    // SAFETY: an open index lists all its method's support functions for each key.
    unsafe {
        let count =
            (*(*index).rd_index).indnkeyatts as usize * (*(*index).rd_indam).amsupport as usize;
        (0..count).any(|at| is_user_code(*(*index).rd_support.add(at)))
    }
}

/// Whether the parts of any two values can be compared, and with no user's function. An index
/// on `json[]` can be created, and fails only when it gets a second row.
fn parts_always_compare(of_type: &Type) -> bool {
    of_type.part_types().iter().all(|part| {
        let flags = pg_sys::TYPECACHE_CMP_PROC as _;
        // SAFETY: entries of the type cache are never freed.
        let comparison = unsafe { (*pg_sys::lookup_type_cache(part.base, flags)).cmp_proc };
        comparison != Oid::INVALID && !is_user_code(comparison) && parts_always_compare(part)
    })
}

/// The expressions and the predicate as they were written. The relation cache has them only with
/// functions inlined, under whatever search path its backend had at the time.
pub unsafe fn written_trees(index: Relation) -> [*mut Node; 2] {
    [pg_sys::Anum_pg_index_indexprs, pg_sys::Anum_pg_index_indpred].map(|column| {
        let (cache, mut is_null) = (pg_sys::SysCacheIdentifier::INDEXRELID as _, false);
        // SAFETY: an open index has its catalog row, and both columns hold serialized trees.
        unsafe {
            let tree =
                pg_sys::SysCacheGetAttr(cache, (*index).rd_indextuple, column as _, &mut is_null);
            if is_null {
                null_mut()
            } else {
                pg_sys::stringToNode(pg_sys::text_to_cstring(tree.cast_mut_ptr())).cast()
            }
        }
    })
}

#[pg_guard]
pub unsafe extern "C-unwind" fn calls_user_code(node: *mut Node, context: *mut c_void) -> bool {
    unsafe extern "C-unwind" fn is_added(function: Oid, _: *mut c_void) -> bool {
        !is_founding(function)
    }
    // SAFETY: `node` is part of an expression.
    unsafe {
        !node.is_null()
            && (compat::INDIRECT_CALLS.contains(&(*node).type_)
                || pg_sys::check_functions_in_node(node, Some(is_added), context)
                || pg_sys::expression_tree_walker(node, Some(calls_user_code), context))
    }
}
