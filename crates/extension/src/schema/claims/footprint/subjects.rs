//! Maps each row of the catalogs to the subjects that it belongs to. A catalog that is not listed
//! here belongs to [`Subject::Everything`], which is always safe.

use std::collections::BTreeSet;

use interlock_changes::footprint::{Subject, looks_made_up};
use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use super::rows::{self, CatalogDiff, CatalogRow, OWN_OID};
use crate::data::table::IndexStage;
use crate::pg::catalog::{self, is_founding};
use crate::pg::compat;
use crate::pg::scan::Match;
use crate::pg::sys;
pub use crate::pg::sys::{
    AuthIdRelationId as ROLE, AuthMemRelationId as MEMBERSHIP, ConstraintRelationId as CONSTRAINT,
    DependRelationId as DEPEND, NamespaceRelationId as NAMESPACE, OperatorRelationId as OPERATOR,
    ProcedureRelationId as PROC, RelationRelationId as CLASS,
    SharedDependRelationId as SHARED_DEPEND, TSConfigRelationId as TS_CONFIG,
    TypeRelationId as TYPE,
};

/// An object, by its catalog and its OID.
pub type Address = (Oid, Oid);

/// One way in which a row says what it belongs to. The numbers are those of its columns.
#[derive(Clone, Copy)]
enum BelongsTo {
    /// It has a name in the schema that this column gives.
    NameIn(i16),
    /// As `NameIn`, if it has a name that PostgreSQL may make up. Only then must that be unique.
    MadeUpNameIn(i16),
    GlobalName,
    /// It is part of the object in this catalog that this column gives, if any.
    PartOf(Oid, i16),
    /// It is part of the object whose catalog and OID these columns give.
    PartOfAny {
        catalog: i16,
        object: i16,
    },
    /// If it is an index, it is part of its table.
    IndexedTable,
    /// It is part of those of its two types that are not built in.
    CastTypes,
    DefaultPrivilegesOf(i16),
}

#[allow(non_upper_case_globals)]
fn belongs_to(catalog: Oid) -> Option<&'static [BelongsTo]> {
    use BelongsTo::*;
    use sys::*;
    Some(match catalog {
        CLASS => &[NameIn(Anum_pg_class_relnamespace), IndexedTable],
        TYPE => &[NameIn(Anum_pg_type_typnamespace)],
        PROC => &[NameIn(Anum_pg_proc_pronamespace)],
        ConversionRelationId => &[NameIn(Anum_pg_conversion_connamespace)],
        CollationRelationId => &[NameIn(Anum_pg_collation_collnamespace)],
        TSDictionaryRelationId => &[NameIn(Anum_pg_ts_dict_dictnamespace)],
        TS_CONFIG => &[NameIn(Anum_pg_ts_config_cfgnamespace)],
        StatisticExtRelationId => &[
            NameIn(Anum_pg_statistic_ext_stxnamespace),
            PartOf(CLASS, Anum_pg_statistic_ext_stxrelid),
        ],
        ROLE | NAMESPACE => &[GlobalName],
        AttributeRelationId => &[PartOf(CLASS, Anum_pg_attribute_attrelid)],
        SequenceRelationId => &[PartOf(CLASS, Anum_pg_sequence_seqrelid)],
        PartitionedRelationId => &[PartOf(CLASS, Anum_pg_partitioned_table_partrelid)],
        AttrDefaultRelationId => &[PartOf(CLASS, Anum_pg_attrdef_adrelid)],
        TriggerRelationId => &[PartOf(CLASS, Anum_pg_trigger_tgrelid)],
        RewriteRelationId => &[PartOf(CLASS, Anum_pg_rewrite_ev_class)],
        PolicyRelationId => &[PartOf(CLASS, Anum_pg_policy_polrelid)],
        IndexRelationId => {
            &[PartOf(CLASS, Anum_pg_index_indexrelid), PartOf(CLASS, Anum_pg_index_indrelid)]
        }
        InheritsRelationId => {
            &[PartOf(CLASS, Anum_pg_inherits_inhrelid), PartOf(CLASS, Anum_pg_inherits_inhparent)]
        }
        CONSTRAINT => &[
            PartOf(CLASS, Anum_pg_constraint_conrelid),
            PartOf(TYPE, Anum_pg_constraint_contypid),
            MadeUpNameIn(Anum_pg_constraint_connamespace),
        ],
        EnumRelationId => &[PartOf(TYPE, Anum_pg_enum_enumtypid)],
        RangeRelationId => &[PartOf(TYPE, Anum_pg_range_rngtypid)],
        CastRelationId => &[CastTypes],
        AggregateRelationId => &[PartOf(PROC, Anum_pg_aggregate_aggfnoid)],
        TSConfigMapRelationId => &[PartOf(TS_CONFIG, Anum_pg_ts_config_map_mapcfg)],
        // A statement can use an operator without spelling it, as `IN` does.
        OPERATOR => &[PartOf(NAMESPACE, Anum_pg_operator_oprnamespace)],
        MEMBERSHIP => &[PartOf(ROLE, Anum_pg_auth_members_member)],
        DbRoleSettingRelationId => &[PartOf(ROLE, Anum_pg_db_role_setting_setrole)],
        DefaultAclRelationId => &[DefaultPrivilegesOf(Anum_pg_default_acl_defaclrole)],
        DEPEND => &[PartOfAny { catalog: Anum_pg_depend_classid, object: Anum_pg_depend_objid }],
        SHARED_DEPEND => {
            &[PartOfAny { catalog: Anum_pg_shdepend_classid, object: Anum_pg_shdepend_objid }]
        }
        DescriptionRelationId => &[PartOfAny {
            catalog: Anum_pg_description_classoid,
            object: Anum_pg_description_objoid,
        }],
        SharedDescriptionRelationId => &[PartOfAny {
            catalog: Anum_pg_shdescription_classoid,
            object: Anum_pg_shdescription_objoid,
        }],
        InitPrivsRelationId => {
            &[PartOfAny { catalog: Anum_pg_init_privs_classoid, object: Anum_pg_init_privs_objoid }]
        }
        // Statistics are each member's own.
        StatisticRelationId | StatisticExtDataRelationId => &[],
        _ => return None,
    })
}

/// The object that a row of `pg_depend` or `pg_shdepend` says is depended on.
pub fn referenced(row: &CatalogRow) -> Option<Address> {
    match row.catalog {
        DEPEND => {
            Some((row.oid(sys::Anum_pg_depend_refclassid), row.oid(sys::Anum_pg_depend_refobjid)))
        }
        SHARED_DEPEND => Some((
            row.oid(sys::Anum_pg_shdepend_refclassid),
            row.oid(sys::Anum_pg_shdepend_refobjid),
        )),
        _ => None,
    }
}

/// Finds subjects after a statement has run. An object that it renamed has those of both its names.
pub struct Subjects {
    /// The rows of the objects that have been asked for or written.
    known: FxHashMap<Address, Vec<CatalogRow>>,
    /// The roles that the statement has created.
    new_roles: Vec<Oid>,
    /// Another transaction has dropped an object that was asked for.
    pub lost_any: bool,
}

impl Subjects {
    /// Starts from the rows that a statement has written, which include those of the objects that
    /// it dropped.
    pub fn after(difference: &CatalogDiff) -> Self {
        let mut known: FxHashMap<Address, Vec<CatalogRow>> = FxHashMap::default();
        // Only the catalogs whose first column is their own OID are ever asked for.
        for row in difference.added.iter().chain(&difference.removed) {
            known.entry((row.catalog, row.id())).or_default().push(row.clone());
        }
        let roles = |rows: &[CatalogRow]| -> Vec<Oid> {
            rows.iter().filter(|it| it.catalog == ROLE).map(CatalogRow::id).collect()
        };
        let (mut new_roles, former) = (roles(&difference.added), roles(&difference.removed));
        new_roles.retain(|it| !former.contains(it));
        Self { known, new_roles, lost_any: false }
    }

    /// The subjects of an object. There are none for a temporary object, or for a TOAST table,
    /// whose name is one member's own.
    pub fn of_object(&mut self, address: Address) -> BTreeSet<Subject> {
        if belongs_to(address.0).is_none() {
            return [Subject::Everything].into();
        }
        self.rows(address).iter().flat_map(|row| self.of_row(row)).collect()
    }

    /// The subjects that a row of a catalog belongs to.
    pub fn of_row(&mut self, row: &CatalogRow) -> BTreeSet<Subject> {
        if let Some(role) = self.administered_new_role(row) {
            return self.of_object((ROLE, role));
        }
        let is_for_all_roles = row.catalog == sys::DbRoleSettingRelationId
            && row.oid(sys::Anum_pg_db_role_setting_setrole) == Oid::INVALID;
        let Some(belongs_to) = belongs_to(row.catalog).filter(|_| !is_for_all_roles) else {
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
        for &link in belongs_to {
            subjects.extend(self.subjects_by(row, link));
        }
        subjects
    }

    /// The new role that this row only lets its member administer, as PostgreSQL lets a role's creator
    /// from 16 on. Such a row belongs to that role, since only a statement that names it can tell. As a
    /// change to the creator, it would conflict with all else that the creator runs.
    fn administered_new_role(&self, row: &CatalogRow) -> Option<Oid> {
        let powers = compat::MEMBERSHIP_POWERS.filter(|_| row.catalog == MEMBERSHIP)?;
        let role = row.oid(sys::Anum_pg_auth_members_roleid);
        (self.new_roles.contains(&role) && powers.iter().all(|&it| row.letter(it) == 0))
            .then_some(role)
    }

    /// The name that the row takes up in its schema. There are two if the schema was renamed.
    pub fn names(&mut self, row: &CatalogRow) -> Vec<Name> {
        let column = belongs_to(row.catalog).into_iter().flatten().find_map(|link| match *link {
            BelongsTo::NameIn(column) => Some(column),
            BelongsTo::MadeUpNameIn(column) => looks_made_up(&row.name).then_some(column),
            _ => None,
        });
        let column = column.filter(|_| !is_spare_index(row));
        let schemas = column.map(|it| self.rows((NAMESPACE, row.oid(it)))).unwrap_or_default();
        let schemas = schemas.into_iter().filter(|it| !is_local(it));
        schemas.map(|it| Name { schema: it.name, relation: row.name.clone() }).collect()
    }

    fn subjects_by(&mut self, row: &CatalogRow, link: BelongsTo) -> BTreeSet<Subject> {
        match link {
            BelongsTo::GlobalName if !is_local(row) => [Subject::Global(row.name.clone())].into(),
            BelongsTo::PartOf(catalog, column) if row.oid(column) != Oid::INVALID => {
                self.of_object((catalog, row.oid(column)))
            }
            BelongsTo::PartOfAny { catalog, object } => {
                self.of_object((row.oid(catalog), row.oid(object)))
            }
            BelongsTo::IndexedTable if catalog::table_of(row.id()) != row.id() => {
                self.of_object((CLASS, catalog::table_of(row.id())))
            }
            BelongsTo::CastTypes => {
                let columns = [sys::Anum_pg_cast_castsource, sys::Anum_pg_cast_casttarget];
                let types = columns.map(|it| row.oid(it));
                if types.into_iter().all(is_founding) {
                    return [Subject::Everything].into();
                }
                let types = types.into_iter().filter(|&it| !is_founding(it));
                types.flat_map(|it| self.of_object((TYPE, it))).collect()
            }
            BelongsTo::DefaultPrivilegesOf(column) => self.default_privileges(row.oid(column)),
            _ => BTreeSet::new(),
        }
    }

    /// The subjects that stand for a role's default privileges.
    pub fn default_privileges(&mut self, role: Oid) -> BTreeSet<Subject> {
        self.rows((ROLE, role)).into_iter().map(|it| Subject::DefaultPrivileges(it.name)).collect()
    }

    fn rows(&mut self, (catalog, object): Address) -> Vec<CatalogRow> {
        let rows = self.known.entry((catalog, object)).or_insert_with(|| {
            let by_oid = match catalog {
                sys::AttrDefaultRelationId => sys::AttrDefaultOidIndexId,
                // SAFETY: PostgreSQL knows every other listed catalog that has OIDs.
                _ => unsafe { pg_sys::get_object_oid_index(catalog) },
            };
            rows::find(catalog, by_oid, &[Match::Oid(OWN_OID, object)])
        });
        self.lost_any |= rows.is_empty();
        rows.clone()
    }
}

/// Whether the row is that of a schema whose contents have other names on each member.
fn is_local(row: &CatalogRow) -> bool {
    row.catalog == NAMESPACE && ["pg_temp_", "pg_toast"].iter().any(|it| row.name.starts_with(it))
}

/// Whether the row is that of a copy which `REINDEX CONCURRENTLY` has made on this member alone.
fn is_spare_index(row: &CatalogRow) -> bool {
    row.catalog == CLASS
        && row.letter(sys::Anum_pg_class_relkind) == pg_sys::RELKIND_INDEX
        && row.letter(sys::Anum_pg_class_relreplident) == IndexStage::Spare as u8
}
