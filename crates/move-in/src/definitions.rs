//! Finds the objects that only one side has, or that the two have in different forms.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Result;
use tokio_postgres::{Client, SimpleQueryMessage};

const OBJECTS: &str = include_str!("definitions.sql");

/// Hashes of the pairs of objects that were found to be the same. With them, the finish probes only what has changed.
pub type Alike = BTreeSet<i64>;

/// See `definitions.sql`.
#[derive(Hash)]
struct Object {
    form: String,
    expressions: Option<String>,
    probe: Option<String>,
}

/// A phrase for each.
pub async fn differences(old: &Client, group: &Client, alike: &mut Alike) -> Result<Vec<String>> {
    let sql = "SELECT array_agg(rolname::text), array_agg(rolname::text) FILTER (WHERE rolsuper),
                      format('the role %I', (SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = current_database()))
               FROM pg_roles";
    let row = group.query_one(sql, &[]).await?;
    let (roles, superusers, owner): (Vec<&str>, Vec<&str>, &str) =
        (row.get(0), row.get(1), row.get(2));
    let objects = async |side: &Client| {
        side.batch_execute("SET jit = off").await?;
        let rows = side.query(OBJECTS, &[&roles, &superusers]).await?;
        anyhow::Ok(BTreeMap::<String, _>::from_iter(rows.iter().map(|it| {
            (it.get(0), Object { form: it.get(1), expressions: it.get(2), probe: it.get(3) })
        })))
    };
    let (there, mut here) = futures_util::try_join!(objects(old), objects(group))?;
    let mut phrases = Vec::new();
    for (name, object) in there {
        let Some(other) = here.remove(&name) else {
            phrases.push(format!("{name}, which the group lacks"));
            continue;
        };
        let pair =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((&object, &other)).cast_signed();
        if !alike.contains(&pair) && !are_same(&object, &other, group).await? {
            phrases.push(format!("{name}, which differs in the group"));
        } else if object.expressions != other.expressions {
            alike.insert(pair);
        }
    }
    // Every group is founded with an owner for its database.
    here.remove(owner);
    phrases.extend(here.keys().map(|name| format!("the absence of {name}, which the group has")));
    Ok(phrases)
}

/// A dump and a restore can move casts and parentheses, and each version prints in its own way. So the group reads and
/// prints both texts, if they differ.
async fn are_same(there: &Object, here: &Object, group: &Client) -> Result<bool> {
    if there.form != here.form || there.expressions == here.expressions {
        return Ok(there.form == here.form);
    }
    let Some(printed) = print(there, group).await? else { return Ok(false) };
    Ok(here.expressions.as_ref() == Some(&printed) || print(here, group).await? == Some(printed))
}

/// None if the object has no expression, or if that makes no sense in the group.
async fn print(object: &Object, group: &Client) -> Result<Option<String>> {
    let Some(probe) = &object.probe else { return Ok(None) };
    let answer = group.simple_query(&format!("BEGIN; {probe}")).await;
    group.batch_execute("ROLLBACK").await?;
    let is_senseless = |code: &str| ["0A", "22", "3F", "42"].contains(&&code[..2]);
    match answer {
        Err(error) if error.code().is_some_and(|it| is_senseless(it.code())) => Ok(None),
        answer => Ok(answer?.into_iter().find_map(|it| match it {
            SimpleQueryMessage::Row(row) => row.get(0).map(Into::into),
            _ => None,
        })),
    }
}
