//! Makes the data directories of a new group.

use std::path::Path;
use std::sync::Arc;

use interlock_link::{SYSTEM_ROLE, served_databases};
use interlock_replicator::{FORMATS, upgrade_sql};
use interlock_writeset::FormatVersion;

use crate::config::{Sizing, is_name};
use crate::data_dir::{DataDir, INCOMING, LOG};
use crate::error::{Error, IoContext, Result, failed};
use crate::postgres::{Postgres, quote_literal, quote_name};
use crate::upgrade::DATABASE_FORMAT_SQL;
use crate::{Config, Locale, files, wiring};

pub(super) const EXTENSION_SQL: &str = include_str!(concat!(env!("OUT_DIR"), "/extension.sql"));

/// What a new group starts with.
pub struct Founding {
    /// Owns the database, and may create schemas and roles.
    pub owner: Login,
    pub superuser: Option<Login>,
    pub locale: Locale,
}

/// A role to create, and its password.
pub struct Login {
    pub role: String,
    pub password: String,
}

/// Makes the data directories of a new group with an empty database, one for each of `members`.
pub fn found(members: &[Config], founding: &Founding) -> Result<()> {
    found_with(members, |postgres, _| {
        founding.initialize(&members[0], postgres, || postgres.initdb(&founding.locale))
    })
}

/// Founds a group on the database that `build` leaves in the first member's `incoming`.
pub(super) fn found_with<T>(
    members: &[Config],
    build: impl FnOnce(&Postgres, &DataDir) -> Result<T>,
) -> Result<T> {
    lay_out(members, build, files::sync_tree)
}

/// Does the work of [`found_with`], using `flush` to make each member's database durable.
pub(super) fn lay_out<T>(
    members: &[Config],
    build: impl FnOnce(&Postgres, &DataDir) -> Result<T>,
    flush: fn(&Path) -> Result<()>,
) -> Result<T> {
    let first = members.first().ok_or(Error::Refused("a group needs a member".into()))?;
    let dirs = members.iter().map(claim_unused).collect::<Result<Vec<_>>>()?;
    let postgres = Postgres::find(first, dirs[0].clone())?;
    postgres.configure(first, &Sizing::of(first))?;
    dirs[0].make_private(INCOMING)?;
    let built = build(&postgres, &dirs[0])?;
    served_databases(&first.database).try_for_each(|name| upgrade_database(&postgres, name))?;

    for dir in &dirs[1..] {
        files::copy_tree(&dirs[0].path(INCOMING), &dir.path(INCOMING))?;
        dir.make_private(INCOMING)?;
    }
    let addresses: Vec<_> = members.iter().map(|it| (it.id, it.peers.address())).collect();
    let finish = |dir: &DataDir| {
        flush(&dir.path(INCOMING))?;
        dir.raise_format(FORMATS.newest)?;
        interlock_peer::found(&dir.path(LOG), wiring::group_id(first), FORMATS.newest, &addresses)
            .map_err(failed("write the founding log"))?;
        dir.promote_incoming()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = dirs.iter().map(|dir| scope.spawn(|| finish(dir))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("founding does not panic"))
    })?;
    Ok(built)
}

/// Brings a database in `incoming` up to the newest format, which a new group starts in.
fn upgrade_database(postgres: &Postgres, database: &str) -> Result<()> {
    let found = postgres.run_script(database, DATABASE_FORMAT_SQL)?;
    let format =
        FormatVersion(found.concat().parse().map_err(failed("read the database's format"))?);
    if let Err(unsupported) = FORMATS.check(format)
        && unsupported.needs_newer_build()
    {
        return Err(Error::Refused(format!("cannot found a group on a backup in {unsupported}")));
    }
    match upgrade_sql(format, FORMATS.newest).as_str() {
        "" => Ok(()),
        script => postgres.run_script(database, script).map(drop),
    }
}

fn claim_unused(config: &Config) -> Result<Arc<DataDir>> {
    config.validate()?;
    let dir = DataDir::claim(config)?;
    let log = dir.path(LOG);
    if dir.has_database() || std::fs::read_dir(&log).on("read", &log)?.next().is_some() {
        let path = config.data_dir.display();
        return Err(Error::Refused(format!("cannot found a group in \"{path}\": it holds data")));
    }
    files::remove(&dir.path(INCOMING))?;
    Ok(Arc::new(dir))
}

impl Founding {
    /// Adds the roles, the extension and the databases to the cluster that `make_blank` makes.
    pub(super) fn initialize(
        &self,
        config: &Config,
        postgres: &Postgres,
        make_blank: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let script = self.script(&config.database)?;
        make_blank()?;
        postgres.run_script("template1", &script).map(drop)
    }

    fn script(&self, database: &str) -> Result<String> {
        let mut script = self.owner.creation("CREATEROLE")?;
        if let Some(superuser) = &self.superuser {
            script += &superuser.creation("SUPERUSER")?;
        }
        // The other databases get the extension from this one, their template.
        script += EXTENSION_SQL;
        script += "\n\nDROP DATABASE postgres;\n\n";
        if database != "postgres" {
            script += "CREATE DATABASE postgres STRATEGY file_copy;\n\n";
        }
        let (name, owner) = (quote_name(database), quote_name(&self.owner.role));
        // Single-user mode would choose a lower OID, which tools take for a system database's.
        Ok(script + &format!("CREATE DATABASE {name} OWNER {owner} OID 16384 STRATEGY file_copy"))
    }
}

impl Login {
    fn creation(&self, rights: &str) -> Result<String> {
        if !is_name(&self.role) || self.role == SYSTEM_ROLE {
            return Err(Error::Refused(format!("cannot name a role \"{}\"", self.role)));
        }
        if self.password.is_empty() {
            return Err(Error::Refused(format!("role \"{}\" needs a password", self.role)));
        }
        let role = quote_name(&self.role);
        let password = quote_literal(&self.password);
        Ok(format!("CREATE ROLE {role} LOGIN {rights} PASSWORD {password};\n\n"))
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        let upgrade =
            |to| (format!("format {to}"), upgrade_sql(FormatVersion(to - 1), FormatVersion(to)));
        let scripts = [("format 1".to_owned(), EXTENSION_SQL.to_owned())]
            .into_iter()
            .chain((1..=FORMATS.newest.0).skip(1).map(upgrade));
        interlock_golden::values(
            "extension-sql",
            scripts.map(|(name, sql)| (name, interlock_golden::sql_digest(&sql))),
        );
    }
}
