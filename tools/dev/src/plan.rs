//! What to start.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use interlock_member::Config;

use crate::Rig;

#[derive(Clone, Debug)]
pub struct Plan {
    pub dir: PathBuf,
    /// In each group.
    pub members: u64,
    /// In each group, beside those. They get free ports.
    pub replicas: u64,
    pub groups: u64,
    /// The first of three ports for each member. None finds free ones.
    pub port: Option<u16>,
    /// Give each member the least that works, instead of its share of the machine.
    pub is_small: bool,
    /// Take everything down when this process ends, however it ends.
    pub is_temporary: bool,
    pub settings: Vec<Setting>,
    pub rigs: Vec<Rig>,
    /// The `interlock` executable. None means the one that is running.
    pub executable: Option<PathBuf>,
    /// Where small temporary groups keep one result of `initdb` for all of them.
    pub template: Option<PathBuf>,
}

impl Plan {
    /// One temporary group that uses the whole machine.
    pub fn new(dir: impl Into<PathBuf>, members: u64) -> Self {
        Self {
            dir: dir.into(),
            members,
            replicas: 0,
            groups: 1,
            port: None,
            is_small: false,
            is_temporary: true,
            settings: Vec::new(),
            rigs: Vec::new(),
            executable: None,
            template: None,
        }
    }

    /// One temporary group that leaves room for many others.
    pub fn small(dir: impl Into<PathBuf>, members: u64) -> Self {
        Self { is_small: true, ..Self::new(dir, members) }
    }
}

/// One line of a member's settings file, written `clients.loops=4` or
/// `postgres.settings.work_mem=8MB`.
#[derive(Clone, Debug)]
pub struct Setting {
    name: String,
    value: toml::Value,
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, value) = text.split_once('=').context("a setting is written NAME=VALUE")?;
        let value = value.trim().parse().unwrap_or_else(|_| value.trim().into());
        Ok(Self { name: name.trim().to_owned(), value })
    }
}

impl Setting {
    pub(crate) fn apply_to(&self, config: &mut Config) -> Result<()> {
        let mut file = toml::Value::try_from(&*config)?;
        let mut place = &mut file;
        // PostgreSQL's own names may hold dots.
        for key in self.name.splitn(3, '.') {
            let table = place.as_table_mut();
            let table = table.with_context(|| format!("there is no setting \"{}\"", self.name))?;
            place = table.entry(key).or_insert(toml::Table::new().into());
        }
        *place = self.value.clone();
        let invalid = |e: toml::de::Error| anyhow!("cannot set \"{}\": {}", self.name, e.message());
        *config = file.try_into().map_err(invalid)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemberId;

    fn set(text: &str) -> Result<Config> {
        let mut config = Config::new(MemberId(1), "group", "database", "data".into());
        text.parse::<Setting>()?.apply_to(&mut config).map(|()| config)
    }

    #[test]
    fn a_setting_reaches_its_place_in_the_file_or_is_refused() {
        assert_eq!(set("clients.loops=4").unwrap().clients.loops, Some(4));
        assert_eq!(set("clients.pin_to_cores=[1, 2]").unwrap().clients.pin_to_cores, [1, 2]);
        assert_eq!(
            set("replication.log_retention=1MB").unwrap().replication.log_retention.unwrap().0,
            1 << 20
        );
        let settings = set("postgres.settings.interlock.retries=0").unwrap().postgres.settings;
        assert_eq!(settings["interlock.retries"], 0.into());
        for bad in ["clients.loops", "clients.hoops=4", "clients.loops=many", "id.x=1"] {
            assert!(set(bad).is_err(), "{bad}");
        }
    }
}
