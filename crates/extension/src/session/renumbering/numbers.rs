//! Finds a transaction's new objects again after its commit, by their names.

use std::cell::Cell;

use pgrx::pg_sys::{self, Datum, Oid, SysCacheIdentifier};
use rustc_hash::FxHashMap;

use crate::data::values::Purpose;
use crate::data::values::names::{self, Kind};
use crate::pg::catalog;
use crate::pg::subtransaction::Subtransaction;
use crate::session::temporary;

pub struct Named {
    former: Oid,
    kind: Kind,
    name: Vec<u8>,
    /// Those of an enum.
    labels: Vec<(Oid, Vec<u8>)>,
    array_type: Option<Oid>,
}

impl Named {
    /// The objects that the running transaction has created, and that a value can name.
    pub fn all() -> Vec<Self> {
        let named = |(catalog, former)| {
            let kind = Kind::kept_in(catalog)?;
            let labels =
                if catalog == pg_sys::TypeRelationId { labels_of(former) } else { Vec::new() };
            // SAFETY: any OID may be looked up.
            let array_type = labels.first().map(|_| unsafe { pg_sys::get_array_type(former) });
            Some(Self {
                array_type,
                former,
                kind,
                name: kind.name(former, Purpose::CompareHere),
                labels,
            })
        };
        temporary::created().into_iter().filter_map(named).collect()
    }
}

fn labels_of(of_type: Oid) -> Vec<(Oid, Vec<u8>)> {
    let row = catalog::row::<pg_sys::FormData_pg_type>(SysCacheIdentifier::TYPEOID, of_type);
    if row.is_none_or(|it| it.typtype as u8 != pg_sys::TYPTYPE_ENUM) {
        return Vec::new();
    }
    let labels =
        catalog::query_oids(c"SELECT oid FROM pg_enum WHERE enumtypid = $1[1]", &[of_type]);
    // SAFETY: each is a value of that enum.
    labels.into_iter().map(|it| (it, unsafe { names::label(it.into()) }.to_vec())).collect()
}

pub fn oid_in(value: Datum) -> Oid {
    Oid::from(value.value() as u32)
}

#[derive(Default)]
pub struct Numbers {
    by_former: FxHashMap<Oid, Oid>,
    /// The enums and their arrays. Any other type may have changed its layout since a value was made.
    enums: FxHashMap<Oid, Oid>,
    /// A column or a field has got its type's new number.
    pub has_changed_layout: Cell<bool>,
}

impl Numbers {
    pub fn of(created: &[Named]) -> Self {
        let mut numbers = Self::default();
        for Named { former, kind, name, labels, array_type } in created {
            // Another session may have dropped it already.
            let _ = Subtransaction::attempt(|subtransaction| {
                let now = kind.resolve(name);
                let labels =
                    labels.iter().map(|(former, it)| (*former, oid_in(names::read_label(now, it))));
                numbers.by_former.extend(labels.chain([(*former, now)]));
                if let Some(array) = *array_type {
                    // SAFETY: any OID may be looked up.
                    numbers
                        .enums
                        .extend([(*former, now), (array, unsafe { pg_sys::get_array_type(now) })]);
                }
                subtransaction.keep();
            });
        }
        numbers
    }

    /// The type that a value is now of. One of a new row type or domain stays as it is, and fails if it is used.
    pub fn type_now(&self, former: Oid) -> Oid {
        self.enums.get(&former).copied().unwrap_or(former)
    }

    pub fn now(&self, former: Oid) -> Oid {
        self.by_former.get(&former).copied().unwrap_or(former)
    }
}
