//! A table as it was when its rows were recorded. So reading them needs no old catalogs.

use interlock_writeset::codec;
use serde::{Deserialize, Serialize};

use crate::money::Shape;
use crate::record::Action;

/// Types below this OID are PostgreSQL's own, and never change.
const FIRST_ADDED_OID: u32 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub relation: Relation,
    /// The partitioned tables above it, from its parent up, as far as any publication needs them.
    pub ancestors: Vec<Relation>,
    pub publications: Vec<Publication>,
    /// It is stored after the rest, from format 11 on.
    #[serde(skip)]
    pub supplement: Option<Supplement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supplement {
    /// The OID and the name of every publication that there was, whether or not it had this table.
    pub publications: Vec<(u32, String)>,
    /// The places of the columns that hold any `money`. It is written as in the C locale, in filters too.
    pub money: Vec<(u16, Shape)>,
}

impl Table {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        self.supplement.iter().for_each(|it| codec::encode_into(it, &mut bytes));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> crate::Result<Self> {
        let (table, rest) = codec::decode_prefix(bytes)?;
        let supplement = (!rest.is_empty()).then(|| codec::decode(rest)).transpose()?;
        Ok(Self { supplement, ..table })
    }

    pub fn money(&self) -> &[(u16, Shape)] {
        self.supplement.as_ref().map_or(&[], |it| &it.money)
    }

    /// The table itself at level 0, and its ancestors above.
    pub fn at_level(&self, level: u16) -> &Relation {
        level.checked_sub(1).map_or(&self.relation, |at| &self.ancestors[usize::from(at)])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relation {
    /// It differs between members, so it holds only within one connection.
    pub oid: u32,
    pub schema: String,
    pub name: String,
    /// `pg_class.relreplident`.
    pub identity: u8,
    pub columns: Vec<Column>,
}

impl Relation {
    pub fn has_full_identity(&self) -> bool {
        self.identity == b'f'
    }

    pub fn has_identity(&self) -> bool {
        self.has_full_identity() || self.columns.iter().any(|it| it.is_identity)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// Counts from 1, dropped columns included.
    pub number: u16,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// Not stored for PostgreSQL's own types, whose names a reader looks up.
    pub type_names: Option<TypeNames>,
    pub default: Option<String>,
    /// It is part of the replica identity.
    pub is_identity: bool,
    pub is_primary: bool,
    pub is_required: bool,
    pub is_generated: bool,
}

/// The sorts of values that the text formats write differently.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Notation {
    Number,
    Boolean,
    Bits,
    Bytes,
    Other,
}

impl Column {
    pub fn has_builtin_type(&self) -> bool {
        self.type_oid < FIRST_ADDED_OID
    }

    pub(crate) fn names(&self) -> &TypeNames {
        self.type_names.as_ref().expect("the reader has looked them up")
    }

    pub(crate) fn notation(&self) -> Notation {
        match self.type_oid {
            // int8, int2, int4, oid, float4, float8 and numeric.
            20 | 21 | 23 | 26 | 700 | 701 | 1700 => Notation::Number,
            16 => Notation::Boolean,
            1560 | 1562 => Notation::Bits,
            17 => Notation::Bytes,
            _ => Notation::Other,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeNames {
    /// Such as `varchar`.
    pub internal: String,
    /// Such as `character varying`.
    pub plain: String,
    /// Such as `character varying(20)`.
    pub modified: String,
    /// The schema and the internal name of the type, or of what a domain is made of.
    pub base: (String, String),
}

/// How one publication publishes a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub name: String,
    /// It publishes the rows as those of the relation at this level.
    pub level: u16,
    pub actions: Vec<Action>,
    /// The numbers of that relation's columns, if it publishes only some.
    pub columns: Option<Vec<u16>>,
    /// A query that says whether a row of that relation, given as a `text[]`, passes the row filter.
    pub filter: Option<String>,
}
