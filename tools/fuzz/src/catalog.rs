//! A picture of the objects that exist, which all sessions share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::connection::Connection;
use crate::target::Member;

/// Returns each [`Object`] as a row of JSON.
pub const QUERY: &str = include_str!("catalog.sql");

/// Anything that a statement can name: a table, a column, a role, an enum's label.
#[derive(Debug, Deserialize)]
pub struct Object {
    /// As SQL writes it.
    pub name: String,
    /// Its kind, and then what else is true of it, from the particular to the general.
    pub tags: Vec<String>,
    /// The login roles that may alter it.
    #[serde(default)]
    pub owners: Vec<String>,
    #[serde(default)]
    attributes: BTreeMap<String, String>,
}

impl Object {
    pub fn is(&self, tag: &str) -> bool {
        self.tags.iter().any(|own| own == tag)
    }

    pub fn is_in(&self, parent: &str) -> bool {
        self.attribute("parent") == Some(parent)
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.attributes.get(name).map(String::as_str)
    }
}

pub struct Catalog {
    member: Member,
    objects: Mutex<Arc<Vec<Object>>>,
    requests: AtomicU64,
    reader: tokio::sync::Mutex<Reader>,
}

#[derive(Default)]
struct Reader {
    connection: Option<Connection>,
    requests_served: u64,
}

impl Catalog {
    /// Makes an empty picture, which will be read through `member`.
    pub fn new(member: Member) -> Self {
        Self { member, objects: Mutex::default(), requests: 0.into(), reader: Default::default() }
    }

    pub fn objects(&self) -> Arc<Vec<Object>> {
        self.objects.lock().clone()
    }

    /// Reads the catalog again, unless another session has done so since this call began.
    pub async fn refresh(&self) -> Result<()> {
        let request = self.requests.fetch_add(1, Ordering::Relaxed) + 1;
        let mut reader = self.reader.lock().await;
        if reader.requests_served >= request {
            return Ok(());
        }
        let served = self.requests.load(Ordering::Relaxed);
        let connection = match reader.connection.take() {
            Some(connection) => connection,
            None => self.member.inspector().await?,
        };
        let rows = connection.rows(QUERY).await?;
        let objects = rows.iter().map(|row| serde_json::from_str(&row[0]));
        *self.objects.lock() = Arc::new(objects.collect::<Result<_, _>>()?);
        *reader = Reader { connection: Some(connection), requests_served: served };
        Ok(())
    }
}
