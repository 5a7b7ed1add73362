//! Founds the groups of tests, which need not survive a power cut, at a fraction of the cost.

use std::fs::{self, File};
use std::path::Path;

use super::found::{Founding, lay_out};
use crate::Config;
use crate::error::{Context, Result};
use crate::postgres::Postgres;
use crate::storage::data_dir::{DataDir, INCOMING};
use crate::storage::files;

/// Like [`found`](super::found()), but flushes nothing. Groups that name one `template` share one
/// run of `initdb` for each major version, whose result is kept beside that path.
pub fn found_disposable(
    members: &[Config],
    founding: &Founding,
    template: Option<&Path>,
) -> Result<()> {
    let build = |postgres: &Postgres, dir: &DataDir| {
        founding.furnish(&members[0], postgres, || match (template, founding.locale.as_deref()) {
            (Some(template), None) => initdb_once(postgres, dir, template),
            (_, locale) => postgres.initdb(locale),
        })
    };
    lay_out(members, members.len(), build, |_| Ok(()))
}

fn initdb_once(postgres: &Postgres, dir: &DataDir, template: &Path) -> Result<()> {
    let template = &template.with_extension(postgres.major().to_string());
    let (incoming, lock_path) = (dir.path(INCOMING), template.with_extension("lock"));
    let lock = File::create(&lock_path).on("create", &lock_path)?;
    lock.lock().on("lock", &lock_path)?;
    if !template.exists() {
        postgres.initdb(None)?;
        let draft = template.with_extension("draft");
        files::copy_tree(&incoming, &draft)?;
        return fs::rename(&draft, template).on("create", template);
    }
    drop(lock);
    files::remove(&incoming)?;
    files::copy_tree(template, &incoming)?;
    dir.make_private(INCOMING)
}
