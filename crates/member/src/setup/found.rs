//! Makes the data directories of a new group.

use std::path::Path;
use std::sync::Arc;

use interlock_link::{SYSTEM_ROLE, locking_sql};

use crate::Config;
use crate::config::is_name;
use crate::error::{Context, Error, Result, failed};
use crate::lifecycle::wiring;
use crate::migrations::EXTENSION_SQL;
use crate::postgres::{Postgres, quote_literal, quote_name};
use crate::storage::data_dir::{DataDir, INCOMING, LOG};
use crate::storage::files;

/// What a new group starts with.
pub struct Founding {
    /// Owns the database, and may create schemas and roles.
    pub owner: Login,
    pub superuser: Option<Login>,
    /// The C library's locale by which text is sorted and folded. Without one it sorts by bytes.
    pub locale: Option<String>,
    /// Whether the database has `interlock.locking` on.
    pub is_locking: bool,
}

pub struct Login {
    pub role: String,
    pub password: String,
}

/// Makes the data directories of a new group with an empty database, one for each of `members`.
/// The group is meant to have `size` members.
pub fn found(members: &[Config], size: usize, founding: &Founding) -> Result<()> {
    let locale = founding.locale.as_deref();
    found_with(members, size, |postgres, _| {
        founding.furnish(&members[0], postgres, || postgres.initdb(locale))
    })
}

/// Founds a group on the database that `build` leaves in the first member's `incoming`.
pub(super) fn found_with<T>(
    members: &[Config],
    size: usize,
    build: impl FnOnce(&Postgres, &DataDir) -> Result<T>,
) -> Result<T> {
    lay_out(members, size, build, files::sync_tree)
}

pub(super) fn lay_out<T>(
    members: &[Config],
    size: usize,
    build: impl FnOnce(&Postgres, &DataDir) -> Result<T>,
    flush: fn(&Path) -> Result<()>,
) -> Result<T> {
    let first = members.first().ok_or(Error::Refused("a group needs a member".into()))?;
    let dirs = members.iter().map(claim_unused).collect::<Result<Vec<_>>>()?;
    let postgres = Postgres::find(first, dirs[0].clone())?;
    postgres.configure(first)?;
    dirs[0].make_private(INCOMING)?;
    let built = build(&postgres, &dirs[0])?;

    for dir in &dirs[1..] {
        files::copy_tree(&dirs[0].path(INCOMING), &dir.path(INCOMING))?;
        dir.make_private(INCOMING)?;
    }
    let addresses: Vec<_> = members.iter().map(|it| (it.id, it.peers.address())).collect();
    let finish = |dir: &DataDir| {
        flush(&dir.path(INCOMING))?;
        interlock_peer::found(&dir.path(LOG), wiring::group_id(first), &addresses, size)
            .map_err(failed("write the founding log"))?;
        dir.raise_format(interlock_replicator::FORMAT_NEWEST)?;
        dir.promote_incoming()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = dirs.iter().map(|dir| scope.spawn(|| finish(dir))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("founding does not panic"))
    })?;
    Ok(built)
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
    /// Adds the roles and the extension to the database that `make_blank` makes.
    pub(super) fn furnish(
        &self,
        config: &Config,
        postgres: &Postgres,
        make_blank: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let script = self.script(&config.database)?;
        make_blank()?;
        postgres.run_script("template1", &script)?;
        if self.is_locking {
            postgres.run_script(&config.database, &locking_sql(true))?;
        }
        postgres.run_script(&config.database, EXTENSION_SQL).map(drop)
    }

    fn script(&self, database: &str) -> Result<String> {
        let mut script = self.owner.creation("CREATEROLE")?;
        if let Some(superuser) = &self.superuser {
            script += &superuser.creation("SUPERUSER")?;
        }
        let (name, owner) = (quote_name(database), quote_name(&self.owner.role));
        if database != "postgres" {
            script += &format!("ALTER DATABASE postgres RENAME TO {name};\n\n");
            script += "CREATE DATABASE postgres STRATEGY file_copy;\n\n";
        }
        script += &format!("COMMENT ON DATABASE {name} IS NULL;\n\n");
        Ok(script + &format!("ALTER DATABASE {name} OWNER TO {owner};\n\n"))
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
        let (role, password) = (quote_name(&self.role), quote_literal(&self.password));
        Ok(format!("CREATE ROLE {role} LOGIN {rights} PASSWORD {password};\n\n"))
    }
}
