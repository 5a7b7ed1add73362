//! Which subject each row of the catalogs belongs to. A catalog that is not listed here belongs to
//! [`Subject::Everything`], which is always safe.

use std::collections::BTreeSet;

use interlock_changes::footprint::{Subject, looks_made_up, looks_made_up_for_not_null};
use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use super::rows::{self, Difference, Match, Row};
use crate::data::table::stage::Stage;
use crate::data::values::is_founding;
use crate::pg::{catalog, compat, sys};

pub const CLASS: Oid = Oid::from_u32(1259);
pub const CONSTRAINT: Oid = Oid::from_u32(2606);
pub const DEPEND: Oid = Oid::from_u32(2608);
pub const MEMBERSHIP: Oid = Oid::from_u32(1261);
pub const NAMESPACE: Oid = Oid::from_u32(2615);
pub const OPERATOR: Oid = Oid::from_u32(2617);
pub const PROC: Oid = Oid::from_u32(1255);
pub const ROLE: Oid = Oid::from_u32(1260);
pub const SHARED_DEPEND: Oid = Oid::from_u32(1214);
pub const TS_CONFIG: Oid = Oid::from_u32(3602);
pub const TYPE: Oid = Oid::from_u32(1247);
const ATTRIBUTE_DEFAULT: Oid = Oid::from_u32(2604);

/// An object, by its catalog and its OID.
pub type Address = (Oid, Oid);

/// One way in which a row says what it belongs to. The numbers are those of its columns.
#[derive(Clone, Copy)]
enum Home {
    /// It has a name in the schema that this column gives.
    NameIn(usize),
    /// As `NameIn`, if it has a name that PostgreSQL may make up. Only then must that be unique.
    MadeUpNameIn(usize),
    GlobalName,
    /// It is part of the object in this catalog that this column gives, if any.
    PartOf(Oid, usize),
    /// It is part of the object whose catalog and OID these columns give.
    PartOfAny {
        catalog: usize,
        object: usize,
    },
    /// If it is an index, it is part of its table.
    IndexedTable,
    /// It is part of those of its two types that are not built in.
    CastTypes,
    DefaultPrivilegesOf(usize),
}

fn homes(catalog: Oid) -> Option<&'static [Home]> {
    use Home::*;
    Some(match catalog.to_u32() {
        1259 => &[NameIn(3), IndexedTable],                   // pg_class
        1247 | 1255 => &[NameIn(3)],                          // pg_type, pg_proc
        2607 | 3456 => &[NameIn(3)],                          // pg_conversion, pg_collation
        3600 | 3602 => &[NameIn(3)],                          // pg_ts_dict, pg_ts_config
        3381 => &[NameIn(4), PartOf(CLASS, 2)],               // pg_statistic_ext
        1260 | 2615 => &[GlobalName],                         // pg_authid, pg_namespace
        1249 | 2224 | 3350 => &[PartOf(CLASS, 1)], // pg_attribute, pg_sequence, pg_partitioned_table
        2604 | 2620 => &[PartOf(CLASS, 2)],        // pg_attrdef, pg_trigger
        2618 | 3256 => &[PartOf(CLASS, 3)],        // pg_rewrite, pg_policy
        2610 | 2611 => &[PartOf(CLASS, 1), PartOf(CLASS, 2)], // pg_index, pg_inherits
        // pg_constraint
        2606 => &[
            PartOf(CLASS, sys::Anum_pg_constraint_conrelid as _),
            PartOf(TYPE, sys::Anum_pg_constraint_contypid as _),
            MadeUpNameIn(3),
        ],
        3501 => &[PartOf(TYPE, 2)],      // pg_enum
        3541 => &[PartOf(TYPE, 1)],      // pg_range
        2605 => &[CastTypes],            // pg_cast
        2600 => &[PartOf(PROC, 1)],      // pg_aggregate
        3603 => &[PartOf(TS_CONFIG, 1)], // pg_ts_config_map
        // A statement can use an operator without spelling it, as `IN` does.
        2617 => &[PartOf(NAMESPACE, 3)], // pg_operator
        1261 => &[PartOf(ROLE, sys::Anum_pg_auth_members_member as _)],
        2964 => &[PartOf(ROLE, 2)],       // pg_db_role_setting
        826 => &[DefaultPrivilegesOf(2)], // pg_default_acl
        2608 => &[PartOfAny { catalog: 1, object: 2 }], // pg_depend
        1214 => &[PartOfAny { catalog: 2, object: 3 }], // pg_shdepend
        // pg_description, pg_shdescription, pg_init_privs
        2609 | 2396 | 3394 => &[PartOfAny { catalog: 2, object: 1 }],
        // pg_statistic and pg_statistic_ext_data are each member's own.
        2619 | 3429 => &[],
        _ => return None,
    })
}

/// Whether the row defines something that a function can use without locking a relation.
pub fn is_code_or_type(row: &Row) -> bool {
    match row.catalog.to_u32() {
        // pg_type, pg_proc, pg_cast, pg_collation, pg_enum, and the catalogs of text search
        1247 | 1255 | 2605 | 3456 | 3501 | 3600 | 3602 | 3603 => true,
        // The check of a domain
        2606 => row.oid(9) != Oid::INVALID,
        _ => false,
    }
}

/// The object that a row of `pg_depend` or `pg_shdepend` says is depended on.
pub fn referenced(row: &Row) -> Option<Address> {
    match row.catalog {
        DEPEND => Some((row.oid(4), row.oid(5))),
        SHARED_DEPEND => Some((row.oid(5), row.oid(6))),
        _ => None,
    }
}

/// Finds subjects after a statement has run. An object that it renamed has those of both its names.
pub struct Subjects {
    /// The rows of the objects that have been asked for or written.
    known: FxHashMap<Address, Vec<Row>>,
    /// The roles that the statement has created.
    new_roles: Vec<Oid>,
    /// Another transaction has dropped an object that was asked for.
    pub lost_any: bool,
}

impl Subjects {
    pub fn after(difference: &Difference) -> Self {
        let mut known: FxHashMap<Address, Vec<Row>> = FxHashMap::default();
        // Only the catalogs whose first column is their own OID are ever asked for.
        for row in difference.added.iter().chain(&difference.removed) {
            known.entry((row.catalog, row.oid(1))).or_default().push(row.clone());
        }
        let roles = |rows: &[Row]| -> Vec<Oid> {
            rows.iter().filter(|it| it.catalog == ROLE).map(|it| it.oid(1)).collect()
        };
        let (mut new_roles, former) = (roles(&difference.added), roles(&difference.removed));
        new_roles.retain(|it| !former.contains(it));
        Self { known, new_roles, lost_any: false }
    }

    /// None for a temporary object, or for a TOAST table, whose name is one member's own.
    pub fn of_object(&mut self, address: Address) -> BTreeSet<Subject> {
        if homes(address.0).is_none() {
            return [Subject::Everything].into();
        }
        self.rows(address).iter().flat_map(|row| self.of_row(row)).collect()
    }

    pub fn of_row(&mut self, row: &Row) -> BTreeSet<Subject> {
        const ROLE_SETTINGS: Oid = Oid::from_u32(2964);
        if let Some(role) = self.administered_new_role(row) {
            return self.of_object((ROLE, role));
        }
        let is_for_all_roles = row.catalog == ROLE_SETTINGS && row.oid(2) == Oid::INVALID;
        let Some(homes) = homes(row.catalog).filter(|_| !is_for_all_roles) else {
            return [Subject::Everything].into();
        };
        let mut subjects = BTreeSet::new();
        for name in self.names(row) {
            // The parser looks into that schema for names that the statement does not spell.
            subjects.insert(match &*name.schema {
                "pg_catalog" => Subject::Everything,
                _ => name.into(),
            });
        }
        for &home in homes {
            subjects.extend(self.by_home(row, home));
        }
        subjects
    }

    /// The new role that this row only lets its member administer, as PostgreSQL lets a role's creator
    /// from 16 on. Such a row belongs to that role, since only a statement that names it can tell. As a
    /// change to the creator, it would conflict with all else that the creator runs.
    fn administered_new_role(&self, row: &Row) -> Option<Oid> {
        let powers = compat::MEMBERSHIP_POWERS.filter(|_| row.catalog == MEMBERSHIP)?;
        let role = row.oid(sys::Anum_pg_auth_members_roleid as _);
        (self.new_roles.contains(&role) && powers.iter().all(|&it| row.letter(it as _) == 0))
            .then_some(role)
    }

    /// The name that the row takes up in its schema. There are two if the schema was renamed.
    pub fn names(&mut self, row: &Row) -> Vec<Name> {
        let column = homes(row.catalog).into_iter().flatten().find_map(|home| match *home {
            Home::NameIn(column) => Some(column),
            Home::MadeUpNameIn(column) => may_have_made_up_name(row).then_some(column),
            _ => None,
        });
        let column = column.filter(|_| !is_spare_index(row));
        let schemas = column.map(|it| self.rows((NAMESPACE, row.oid(it)))).unwrap_or_default();
        let schemas = schemas.into_iter().filter(|it| !is_local(it));
        schemas.map(|it| Name { schema: it.name, relation: row.name.clone() }).collect()
    }

    fn by_home(&mut self, row: &Row, home: Home) -> BTreeSet<Subject> {
        match home {
            Home::GlobalName if !is_local(row) => [Subject::Global(row.name.clone())].into(),
            Home::PartOf(catalog, column) if row.oid(column) != Oid::INVALID => {
                self.of_object((catalog, row.oid(column)))
            }
            Home::PartOfAny { catalog, object } => {
                self.of_object((row.oid(catalog), row.oid(object)))
            }
            Home::IndexedTable if catalog::table_of(row.oid(1)) != row.oid(1) => {
                self.of_object((CLASS, catalog::table_of(row.oid(1))))
            }
            Home::CastTypes if is_founding(row.oid(2)) && is_founding(row.oid(3)) => {
                [Subject::Everything].into()
            }
            Home::CastTypes => {
                let types = [row.oid(2), row.oid(3)].into_iter().filter(|&it| !is_founding(it));
                types.flat_map(|it| self.of_object((TYPE, it))).collect()
            }
            Home::DefaultPrivilegesOf(column) => self.default_privileges(row.oid(column)),
            _ => BTreeSet::new(),
        }
    }

    pub fn default_privileges(&mut self, role: Oid) -> BTreeSet<Subject> {
        self.rows((ROLE, role)).into_iter().map(|it| Subject::DefaultPrivileges(it.name)).collect()
    }

    fn rows(&mut self, (catalog, object): Address) -> Vec<Row> {
        let rows = self.known.entry((catalog, object)).or_insert_with(|| {
            let by_oid = match catalog {
                ATTRIBUTE_DEFAULT => 2657,
                // SAFETY: PostgreSQL knows every other listed catalog that has OIDs.
                _ => unsafe { pg_sys::get_object_oid_index(catalog) }.to_u32(),
            };
            rows::find(catalog, by_oid, &[Match::Oid(1, object)])
        });
        self.lost_any |= rows.is_empty();
        rows.clone()
    }
}

fn may_have_made_up_name(constraint: &Row) -> bool {
    looks_made_up(&constraint.name)
        || constraint.letter(sys::Anum_pg_constraint_contype as _) == b'n'
            && looks_made_up_for_not_null(&constraint.name)
}

/// Whether the row is that of a schema whose contents have other names on each member.
fn is_local(row: &Row) -> bool {
    row.catalog == NAMESPACE && ["pg_temp_", "pg_toast"].iter().any(|it| row.name.starts_with(it))
}

/// Whether the row is that of a copy which `REINDEX CONCURRENTLY` has made on this member alone.
fn is_spare_index(row: &Row) -> bool {
    row.catalog == CLASS
        && row.letter(pg_sys::Anum_pg_class_relkind as _) == pg_sys::RELKIND_INDEX
        && row.letter(pg_sys::Anum_pg_class_relreplident as _) == Stage::Spare as u8
}
