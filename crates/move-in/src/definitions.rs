//! Finds the old server's objects that the group lacks, or has in another form.

use std::collections::HashMap;

use anyhow::Result;
use tokio_postgres::Client;

const OBJECTS: &str = include_str!("definitions.sql");

/// A phrase for each. The group may have more, and need not have every role.
pub async fn missing(old: &Client, group: &Client) -> Result<Vec<String>> {
    let sql = "SELECT array_agg(rolname::text), array_agg(rolname::text) FILTER (WHERE rolsuper) FROM pg_roles";
    let roles = group.query_one(sql, &[]).await?;
    let (roles, superusers): (Vec<&str>, Vec<&str>) = (roles.get(0), roles.get(1));
    let are_alike = major(old).await? == major(group).await?;
    let objects =
        async |side: &Client| side.query(OBJECTS, &[&roles, &superusers, &are_alike]).await;
    let (there, here) = (objects(old).await?, objects(group).await?);
    let here: HashMap<&str, &str> = here.iter().map(|it| (it.get(0), it.get(1))).collect();
    let phrase = |(name, form): (&str, &str)| match here.get(name) {
        None => Some(format!("{name}, which the group lacks")),
        Some(other) => (*other != form).then(|| format!("{name}, which differs in the group")),
    };
    Ok(there.iter().map(|it| (it.get(0), it.get(1))).filter_map(phrase).collect())
}

async fn major(side: &Client) -> Result<i32> {
    let sql = "SELECT current_setting('server_version_num')::int / 10000";
    Ok(side.query_one(sql, &[]).await?.get(0))
}
