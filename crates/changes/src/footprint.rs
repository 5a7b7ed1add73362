//! What a schema change reads and writes in the catalogs, and the claims that follow from it.
//!
//! Each [`Subject`] has two keys: one for its definition, and one for the set of things that depend
//! on it. A change loses to an earlier one only if that wrote something which it has read. So two
//! that both commit give the same result in either order, and a mere reader beats nobody.

use std::collections::BTreeSet;

use interlock_writeset::{Claim, Key, Position};

use crate::keys;
use crate::schema::Name;

/// PostgreSQL cuts longer names short.
const NAME_BYTES_MAX: usize = 63;

/// PostgreSQL shortens a name that it makes up to fit a number, but never within this many bytes.
const STEM_BYTES: usize = 20;

/// The endings of the names that PostgreSQL makes up.
const LABELS: [&str; 8] = ["_check", "_excl", "_fkey", "_idx", "_key", "_pkey", "_seq", "_stat"];

/// A part of the catalogs, known by names that mean the same on every member.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// All that no other subject covers, such as extensions. Every change reads it.
    Everything,
    /// The schema and the role with this name, whether or not there is one.
    Global(String),
    /// Whatever has this name in this schema, or could have, with its columns, triggers and so on.
    Object { schema: String, name: String },
    /// The privileges that the new objects of this role start with.
    DefaultPrivileges(String),
    /// The names in this schema that have this [`stem`].
    Stem { schema: String, stem: String },
}

impl From<Name> for Subject {
    fn from(Name { schema, relation }: Name) -> Self {
        Self::Object { schema, name: relation }
    }
}

impl Subject {
    /// The schema of an object.
    pub fn schema(&self) -> Option<Self> {
        match self {
            Self::Object { schema, .. } => Some(Self::Global(schema.clone())),
            _ => None,
        }
    }

    /// The key of its definition.
    pub fn key(&self) -> Key {
        let (kind, first, second) = match self {
            Self::Everything => ("everything", "", ""),
            Self::Global(name) => ("global", &**name, ""),
            Self::Object { schema, name } => ("object", &**schema, &**name),
            Self::DefaultPrivileges(role) => ("privileges", &**role, ""),
            Self::Stem { schema, stem } => ("stem", &**schema, &**stem),
        };
        [kind, first, second].iter().fold(keys::DDL, |key, it| keys::within(key, it.as_bytes()))
    }

    /// Shared by a write set whose values spell its name; exclusive for a change that frees that name.
    pub fn key_of_name(&self) -> Key {
        keys::within(self.key(), b"name")
    }

    fn key_of_dependents(&self) -> Key {
        keys::within(self.key(), b"dependents")
    }
}

/// The subjects of one statement, by what it did with them. It has read them all.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    pub read: BTreeSet<Subject>,
    /// It changed their definitions.
    pub written: BTreeSet<Subject>,
    /// It wrote rows of theirs back unchanged, as a `GRANT` of nothing does. Two such jobs take turns,
    /// or their trials would fight over those rows.
    pub touched: BTreeSet<Subject>,
    /// It made something depend on them.
    pub extended: BTreeSet<Subject>,
    /// What it did is a function of what depends on them, as for a `DROP`.
    pub surveyed: BTreeSet<Subject>,
}

impl Footprint {
    /// Notes that the statement took or freed a name. If PostgreSQL made that name up by stepping
    /// around others, it would make up another once any of those comes or goes.
    pub fn note_name(&mut self, schema: &str, name: &str, may_be_made_up: bool) {
        let stem = Subject::Stem { schema: schema.into(), stem: stem(name).into() };
        if may_be_made_up && steps_around_others(name) {
            self.surveyed.insert(stem.clone());
        }
        self.extended.insert(stem);
    }

    /// Its claims, each with the position to check it from, if it saw the catalogs as of `seen`.
    pub fn claims(&self, seen: Position) -> Vec<(Position, Claim)> {
        let everything = &Subject::Everything;
        let subjects = || {
            let sets = [&self.read, &self.written, &self.touched, &self.extended, &self.surveyed];
            sets.into_iter().flatten().chain([everything])
        };
        let schemas = subjects().filter_map(Subject::schema).map(|it| it.key());
        let read = subjects().map(Subject::key).chain(schemas);
        let extended = self.extended.iter().chain(self.written.first().and(Some(everything)));
        let surveyed = self.surveyed.iter().chain(self.written.get(everything));

        let mut claims: Vec<_> = read.map(|key| (seen, Claim::shared(key))).collect();
        claims.extend(surveyed.map(|it| (seen, Claim::exclusive(it.key_of_dependents()))));
        claims.extend(
            self.written.iter().map(|it| (Position::FUTURE_RESERVED, Claim::exclusive(it.key()))),
        );
        claims.extend(
            extended.map(|it| (Position::FUTURE_RESERVED, Claim::shared(it.key_of_dependents()))),
        );
        let rows = self.touched.iter().map(|it| Claim::exclusive(keys::within(it.key(), b"rows")));
        claims.extend(rows.map(|claim| (Position::FUTURE_RESERVED, claim)));
        claims.sort_unstable();
        claims.dedup();
        claims
    }
}

/// Whether PostgreSQL could have made up this name for an index, a sequence or a constraint.
pub fn looks_made_up(name: &str) -> bool {
    LABELS.iter().any(|label| without_number(name).ends_with(label))
}

/// Likewise for a `NOT NULL` constraint, which has a name from PostgreSQL 17 on.
pub fn looks_made_up_for_not_null(name: &str) -> bool {
    without_number(name).ends_with("_not_null")
}

/// Whether PostgreSQL could have come to this name because its first choice was taken. It then adds
/// a number, or to the name of an array type another underscore.
pub fn steps_around_others(name: &str) -> bool {
    (looks_made_up(name) || looks_made_up_for_not_null(name)) && without_number(name) != name
        || name.starts_with("__")
}

/// What a made-up name has in common with all those that PostgreSQL tried before it.
pub fn stem(name: &str) -> &str {
    let name = without_number(name.trim_start_matches('_'));
    without_number(clip(name, STEM_BYTES))
}

fn without_number(name: &str) -> &str {
    name.trim_end_matches(|c: char| c.is_ascii_digit())
}

fn clip(name: &str, bytes: usize) -> &str {
    &name[..name.floor_char_boundary(bytes)]
}

/// Every name that `text` may spell: as a whole, or as identifiers within it, quoted or not. It
/// suits a token of a statement, a literal such as `'public.seats'`, and a function's body.
pub fn names_in(text: &str) -> impl Iterator<Item = String> {
    let is_separator = |c: char| c.is_ascii() && !c.is_ascii_alphanumeric() && !"_$".contains(c);
    let bare = text.split(is_separator).flat_map(|it| [it.to_owned(), it.to_ascii_lowercase()]);
    // No statement can hold a NUL, so it can stand in for a doubled quote.
    let undoubled = text.replace("\"\"", "\0");
    let quoted: Vec<_> = undoubled.split('"').map(|it| it.replace('\0', "\"")).collect();
    let names = bare.chain(quoted).chain([text.to_owned()]);
    names.filter(|it| !it.is_empty()).map(|it| clip(&it, NAME_BYTES_MAX).to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn object(name: &str) -> Subject {
        Subject::Object { schema: "public".into(), name: name.into() }
    }

    /// Whether `later` loses to `earlier`, which committed after `later` had looked.
    fn loses(later: &Footprint, earlier: &Footprint) -> bool {
        let committed: Vec<Claim> = earlier.claims(Position(1)).iter().map(|it| it.1).collect();
        let checked =
            later.claims(Position(1)).into_iter().filter(|it| it.0 != Position::FUTURE_RESERVED);
        checked.flat_map(|it| it.1.rivals()).any(|rival| committed.contains(&rival))
    }

    fn writing(subject: Subject) -> Footprint {
        Footprint { written: [subject].into(), ..Footprint::default() }
    }

    #[test]
    fn a_reader_loses_to_a_writer_and_beats_nobody() {
        let reader = Footprint { read: [object("t")].into(), ..Footprint::default() };
        assert!(loses(&reader, &writing(object("t"))));
        assert!(loses(&reader, &writing(Subject::Global("public".into()))));
        assert!(loses(&reader, &writing(Subject::Everything)));
        assert!(!loses(&reader, &writing(object("u"))));
        assert!(!loses(&writing(object("t")), &reader));
        assert!(!loses(&writing(Subject::Everything), &reader));
        assert!(loses(&writing(object("t")), &writing(object("t"))));
        assert!(loses(&writing(Subject::Everything), &writing(object("t"))));
    }

    #[test]
    fn a_drop_and_a_new_dependent_lose_to_each_other() {
        let drop = Footprint { surveyed: [object("t")].into(), ..writing(object("t")) };
        let view = |name| Footprint { extended: [object("t")].into(), ..writing(object(name)) };
        assert!(loses(&drop, &view("v")) && loses(&view("v"), &drop));
        assert!(!loses(&view("v"), &view("w")));
    }

    #[test]
    fn a_numbered_name_loses_to_a_change_of_those_that_it_stepped_around() {
        let naming = |name: &str| {
            let mut footprint = writing(object(name));
            footprint.note_name("public", name, true);
            footprint
        };
        let long = "a".repeat(58);
        assert!(loses(&naming("t_pkey1"), &naming("t_pkey")));
        assert!(loses(&naming(&format!("{}_pkey1", &long[1..])), &naming(&format!("{long}_pkey"))));
        assert!(loses(&naming("__t"), &naming("_t")));
        assert!(!loses(&naming("t_pkey1"), &naming("u_pkey")));
        assert!(!loses(&naming("t1"), &naming("t2")));
    }

    #[test]
    fn names_are_found_however_they_are_spelled() {
        let names: BTreeSet<_> = names_in(r#"Sales."a ""b"".c", $user"#).collect();
        for name in ["sales", r#"a "b".c"#, "$user"] {
            assert!(names.contains(name), "{name} is not in {names:?}");
        }
        assert_eq!(names_in(&"é".repeat(40)).next(), Some("é".repeat(31)));
    }
}
