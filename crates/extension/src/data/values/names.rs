//! Values that are OIDs underneath, and so travel by name: enums, `reg*` types and `aclitem`.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use interlock_writeset::codec;
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, Datum, Oid};

use super::dropped::DROPPED;
use super::{Purpose, is_founding, mismatch, tombstones, well_formed};
use crate::data::table::stage::Stage;
use crate::data::{last_change, position};
use crate::pg::backend::{Local, as_role};
use crate::pg::catalog::with_settings;
use crate::pg::error::{fail, refuse};
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

/// A name must be spelled alike in every session, since it may identify a row.
const SPELLING: [(&str, &str); 2] =
    [("search_path", "pg_catalog"), ("quote_all_identifiers", "off")];

/// How a reference to a dropped object starts. It reads back as 0, and yet is not spelled like a real 0.
const NAMELESS: &str = "00";

/// Is told of each object, by its catalog and its OID, before its name is looked up.
pub static BEFORE_SPELLING: Local<Option<Observer>> = Local::new(None);
type Observer = fn(Oid, Oid);

/// The dropped objects that the transaction's write set spells, each by its catalog and its OID.
static STAND_INS: PerTransaction<BTreeMap<(u32, u32), StandIn>> =
    PerTransaction::new(BTreeMap::new());

/// What takes the place of a dropped object's name.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StandIn {
    Epitaph,
    Placeholder,
}

/// Whether an earlier cut has spelled a dropped object.
pub fn has_stand_ins() -> bool {
    STAND_INS.with(|all| !all.is_empty())
}

/// # Safety
/// `value` is of an enum type. The result lives in the current memory context.
pub unsafe fn label<'a>(value: Datum) -> &'a [u8] {
    // SAFETY: an output function returns a C string.
    unsafe { CStr::from_ptr(pg_sys::OidOutputFunctionCall(pg_sys::F_ENUM_OUT.into(), value)) }
        .to_bytes()
}

pub fn read_label(enum_type: Oid, label: &[u8]) -> Datum {
    input(pg_sys::F_ENUM_IN.into(), label, enum_type)
}

fn input(function: Oid, text: &[u8], parameter: Oid) -> Datum {
    let text = CString::new(text).unwrap_or_else(|error| mismatch(error));
    // SAFETY: input functions copy what they keep.
    unsafe { pg_sys::OidInputFunctionCall(function, text.as_ptr().cast_mut(), parameter, -1) }
}

const TEXT_SEARCH_DICTIONARIES: Oid = Oid::from_u32(3600);
const TEXT_SEARCH_CONFIGURATIONS: Oid = Oid::from_u32(3602);

/// A kind of database object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Kind {
    /// The `reg*` type that spells out its whole name.
    spelling: Oid,
    catalog: Oid,
}

const ROLE: Kind = Kind { spelling: pg_sys::REGROLEOID, catalog: pg_sys::AuthIdRelationId };

impl Kind {
    pub fn of(base: Oid) -> Option<Self> {
        let (spelling, catalog) = match base {
            // Without their argument types, overloaded names could not be read back.
            pg_sys::REGPROCOID | pg_sys::REGPROCEDUREOID => {
                (pg_sys::REGPROCEDUREOID, pg_sys::ProcedureRelationId)
            }
            pg_sys::REGOPEROID | pg_sys::REGOPERATOROID => {
                (pg_sys::REGOPERATOROID, pg_sys::OperatorRelationId)
            }
            pg_sys::REGCLASSOID => (base, pg_sys::RelationRelationId),
            pg_sys::REGCOLLATIONOID => (base, pg_sys::CollationRelationId),
            pg_sys::REGTYPEOID => (base, pg_sys::TypeRelationId),
            pg_sys::REGROLEOID => return Some(ROLE),
            pg_sys::REGNAMESPACEOID => (base, pg_sys::NamespaceRelationId),
            pg_sys::REGCONFIGOID => (base, TEXT_SEARCH_CONFIGURATIONS),
            pg_sys::REGDICTIONARYOID => (base, TEXT_SEARCH_DICTIONARIES),
            _ => return None,
        };
        Some(Self { spelling, catalog })
    }

    /// Whether a catalog holds objects of some kind.
    pub fn is_kept_in(catalog: Oid) -> bool {
        use pg_sys::{
            REGCLASSOID, REGCOLLATIONOID, REGCONFIGOID, REGDICTIONARYOID, REGNAMESPACEOID,
        };
        use pg_sys::{REGOPEROID, REGPROCOID, REGROLEOID, REGTYPEOID};
        let types = [
            REGCLASSOID,
            REGCOLLATIONOID,
            REGCONFIGOID,
            REGDICTIONARYOID,
            REGNAMESPACEOID,
            REGOPEROID,
            REGPROCOID,
            REGROLEOID,
            REGTYPEOID,
        ];
        types.into_iter().filter_map(Self::of).any(|it| it.catalog == catalog)
    }

    /// Whether an existing object is this member's alone, or has a name made from an OID.
    fn is_local(self, object: Oid) -> bool {
        if self.catalog == pg_sys::RelationRelationId && Stage::of(object) == Stage::Spare {
            return true;
        }
        let address =
            pg_sys::ObjectAddress { classId: self.catalog, objectId: object, objectSubId: 0 };
        // SAFETY: catalog look-ups.
        unsafe {
            let is_schema = self.catalog == pg_sys::NamespaceRelationId;
            let schema = if is_schema { object } else { pg_sys::get_object_namespace(&address) };
            schema != Oid::INVALID
                && (pg_sys::isAnyTempNamespace(schema) || pg_sys::IsToastNamespace(schema))
        }
    }

    /// Whether another transaction may have dropped the object after this one wrote its reference.
    fn is_newly_dropped(self, object: Oid) -> bool {
        isolation::takes_write_locks()
            && last_change::of_schema() > position::of_transaction()
            && tombstones::epitaph(self.catalog, object).is_some()
    }

    /// An applier stores [`DROPPED`] where the transaction's own row keeps the OID. So one write set cannot also
    /// know a row by that object's epitaph. A statement that writes such a row finds that out before the commit.
    fn note_stand_in(self, object: Oid, stand_in: StandIn) {
        let key = (self.catalog.to_u32(), object.to_u32());
        if BEFORE_SPELLING.get().is_some() {
            STAND_INS.with(|all| _ = all.entry(key).or_insert(stand_in));
        }
        if STAND_INS.with(|all| all.get(&key).is_some_and(|&it| it != stand_in)) {
            fail(
                ERRCODE_T_R_SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent drop of an object that a row names",
            );
        }
    }

    /// The object's qualified name, or its OID in digits where all members share that.
    pub fn name(self, object: Oid, purpose: Purpose) -> Vec<u8> {
        if is_founding(object) {
            return object.to_u32().to_string().into();
        }
        BEFORE_SPELLING.get().inspect(|tell| tell(self.catalog, object));
        let name = with_settings(&SPELLING, || {
            let (mut function, mut is_varlena) = (Oid::INVALID, false);
            // SAFETY: every `reg*` type has an output function, which returns a C string.
            unsafe {
                pg_sys::getTypeOutputInfo(self.spelling, &mut function, &mut is_varlena);
                CStr::from_ptr(pg_sys::OidOutputFunctionCall(function, object.into()))
                    .to_string_lossy()
            }
        });
        let is_gone = name.bytes().all(|byte| byte.is_ascii_digit());
        let name = if is_gone { object.to_u32().to_string().into() } else { name };
        match purpose {
            _ if !is_gone && !self.is_local(object) => name.into_owned().into(),
            // Each member is left with another number when the object is dropped.
            Purpose::Compare => match tombstones::epitaph(self.catalog, object) {
                Some(epitaph) if is_gone => {
                    self.note_stand_in(object, StandIn::Epitaph);
                    format!("{NAMELESS}{epitaph:x}").into()
                }
                _ => NAMELESS.into(),
            },
            Purpose::Show => NAMELESS.into(),
            Purpose::CompareHere => name.into_owned().into(),
            Purpose::Store if is_gone && self.is_newly_dropped(object) => {
                self.note_stand_in(object, StandIn::Placeholder);
                DROPPED.to_string().into()
            }
            Purpose::Store => refuse(
                format!("cannot replicate a reference to object {name}"),
                "Temporary objects, TOAST tables, the copies that REINDEX CONCURRENTLY makes and \
                 unused OIDs mean nothing on other members.",
            ),
        }
    }

    pub fn resolve(self, name: &[u8]) -> Oid {
        if name.starts_with(NAMELESS.as_bytes()) {
            return Oid::INVALID;
        }
        let (mut function, mut parameter) = (Oid::INVALID, Oid::INVALID);
        // SAFETY: a catalog look-up.
        unsafe { pg_sys::getTypeInputInfo(self.spelling, &mut function, &mut parameter) };
        // The table's owner may have no right to look into the object's schema. No user code runs.
        let mut object = Datum::null();
        as_role(pg_sys::BOOTSTRAP_SUPERUSERID.into(), 0, || {
            object = with_settings(&SPELLING, || input(function, name, parameter));
        });
        Oid::from(object.value() as u32)
    }
}

/// An `aclitem` is the grantee, the grantor, and then bits whose width depends on the version.
pub fn write_privilege(item: &[u8], purpose: Purpose) -> Vec<u8> {
    let (oids, _) = item.as_chunks::<4>();
    let role = |at: usize| ROLE.name(u32::from_ne_bytes(oids[at]).into(), purpose);
    codec::encode(&(role(0), role(1), &item[8..]))
}

pub fn read_privilege(bytes: &[u8]) -> Vec<u8> {
    let (grantee, grantor, bits): (&[u8], &[u8], &[u8]) = well_formed(codec::decode(bytes));
    let role = |name| ROLE.resolve(name).to_u32().to_ne_bytes();
    [&role(grantee), &role(grantor), bits].concat()
}
