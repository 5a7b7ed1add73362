//! Finds one major version of PostgreSQL on this machine, and the extension that was built for it.
//!
//! One executable serves every version. What it needs for version `N` lies beside it, or in
//! `/usr/lib/interlock`:
//!
//! ```text
//! libinterlock_extension_N.so   the extension
//! postgresql-N/bin/             PostgreSQL's programs, if they are not where a package puts them
//! postgresql-default            the number of the version that a new database takes
//! ```

use std::ffi::OsStr;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::OnceLock;

use interlock_link::Release;

use crate::config::Postgres as PostgresConfig;
use crate::error::{Context, Error, Result};

/// The major versions that the extension can be built for.
pub const MAJORS: RangeInclusive<u32> = 15..=18;

/// Chooses the version of a new database, unless the settings do.
const VERSION_VARIABLE: &str = "INTERLOCK_POSTGRES_VERSION";

/// What `cargo build` leaves. It is for the oldest version.
const UNNUMBERED_EXTENSION: &str = "libinterlock_extension.so";

/// The extension in this executable, if it has one, and the major version that it is for.
static EMBEDDED: OnceLock<(u32, &[u8])> = OnceLock::new();

/// All that a member needs to run one major version.
#[derive(Clone, Debug)]
pub struct Installation {
    pub major: u32,
    /// Where `postgres`, `initdb` and the client programs are.
    pub bin_dir: PathBuf,
    extension: Library,
}

#[derive(Clone, Debug)]
enum Library {
    File(PathBuf),
    Embedded(&'static [u8]),
}

impl Installation {
    /// Makes known an extension that is a part of this executable. It comes before those in files.
    pub fn embed_extension(major: u32, library: &'static [u8]) {
        EMBEDDED.get_or_init(|| (major, library));
    }

    pub(super) fn read_extension(&self) -> Result<Vec<u8>> {
        match &self.extension {
            Library::File(path) => fs::read(path).on("read the extension", path),
            Library::Embedded(library) => Ok(library.to_vec()),
        }
    }

    pub fn find(config: &PostgresConfig, major: u32) -> Result<Self> {
        if !MAJORS.contains(&major) {
            let (oldest, newest) = MAJORS.into_inner();
            return Err(Error::Refused(format!(
                "cannot run PostgreSQL {major}: versions {oldest} to {newest} are supported"
            )));
        }
        let bin_dir = find_programs(config, major)?;
        let named = config.extension.clone().map(Library::File);
        let extension = named.or_else(|| extension(major)).ok_or_else(|| {
            Error::Refused(format!(
                "cannot find libinterlock_extension_{major}.so beside this executable or in \
                 /usr/lib/interlock: run `make build PG={major}`, or name it in postgres.extension"
            ))
        })?;
        Ok(Self { major, bin_dir, extension })
    }

    /// The installation that a new database is made with. The first of these decides: the settings,
    /// the environment, the embedded extension, the last `make build`,
    /// and the oldest version that there is an extension for.
    pub fn for_new_database(config: &PostgresConfig) -> Result<Self> {
        let named = config.bin_dir.as_deref().and_then(major_of_programs);
        let major = match (named, std::env::var(VERSION_VARIABLE)) {
            (Some(major), _) => major,
            (None, Ok(text)) => text.parse().map_err(|_| {
                Error::Refused(format!("{VERSION_VARIABLE} is \"{text}\", which is not a number"))
            })?,
            (None, Err(_)) => (EMBEDDED.get().map(|it| it.0))
                .or_else(|| own_files("postgresql-default").find_map(|path| number_in(&path)))
                .or_else(|| MAJORS.into_iter().find(|&major| extension(major).is_some()))
                .unwrap_or(*MAJORS.start()),
        };
        Self::find(config, major)
    }

    /// The release that is installed now, which changes when the machine is updated.
    pub(super) fn release(&self) -> Option<Release> {
        release_of_programs(&self.bin_dir)
    }

    /// Whether it can compress its WAL with LZ4, which is an option of PostgreSQL's build.
    pub(super) fn has_lz4(&self) -> bool {
        // It checks the settings on its command line before it misses its data directory.
        run(self.bin_dir.join("postgres"), &["-C", "port", "-c", "wal_compression=lz4"])
            .is_none_or(|it| !String::from_utf8_lossy(&it.stderr).contains("wal_compression"))
    }
}

/// The major version of the database in this directory, unless there is none or it is damaged.
pub fn major_of_database(directory: &Path) -> Option<u32> {
    number_in(&directory.join("PG_VERSION"))
}

/// Where the programs of a major version are.
pub(super) fn find_programs(config: &PostgresConfig, major: u32) -> Result<PathBuf> {
    if let Some(other) =
        config.bin_dir.as_deref().and_then(major_of_programs).filter(|&it| it != major)
    {
        return Err(Error::Refused(format!(
            "cannot run a database of PostgreSQL {major}: postgres.bin_dir has PostgreSQL {other}"
        )));
    }
    bin_dir(config, major).ok_or_else(|| {
        Error::Refused(format!(
            "cannot find PostgreSQL {major}: install its server package, or name the directory \
             that holds \"postgres\" in postgres.bin_dir"
        ))
    })
}

fn bin_dir(config: &PostgresConfig, major: u32) -> Option<PathBuf> {
    let has_server = |dir: &PathBuf| dir.join("postgres").is_file();
    if let Some(named) = &config.bin_dir {
        return Some(named.clone()).filter(has_server);
    }
    let packaged = [format!("/usr/lib/postgresql/{major}/bin"), format!("/usr/pgsql-{major}/bin")];
    let path = std::env::var_os("PATH").unwrap_or_default();
    let on_path = std::env::split_paths(&path).filter(|dir| major_of_programs(dir) == Some(major));
    let own = own_files(&format!("postgresql-{major}/bin"));
    // Links are resolved, because PostgreSQL's user may not be able to reach the executable's place.
    own.chain(packaged.map(PathBuf::from)).chain(on_path).find(has_server)?.canonicalize().ok()
}

fn extension(major: u32) -> Option<Library> {
    if let Some((_, library)) = EMBEDDED.get().filter(|it| it.0 == major) {
        return Some(Library::Embedded(library));
    }
    let numbered = format!("libinterlock_extension_{major}.so");
    let unnumbered = (major == *MAJORS.start()).then_some(UNNUMBERED_EXTENSION);
    let in_dir = |dir: PathBuf| {
        let mut paths = [&*numbered].into_iter().chain(unnumbered).map(|name| dir.join(name));
        paths.find(|path| path.is_file())
    };
    own_files("").find_map(in_dir).map(Library::File)
}

/// Where a file that ships with this executable may be.
fn own_files(name: &str) -> impl Iterator<Item = PathBuf> + use<> {
    let beside = std::env::current_exe().ok().and_then(|it| Some(it.parent()?.join(name)));
    beside.into_iter().chain([Path::new("/usr/lib/interlock").join(name)])
}

fn major_of_programs(bin_dir: &Path) -> Option<u32> {
    release_of_programs(bin_dir).map(|it| it.major)
}

fn release_of_programs(bin_dir: &Path) -> Option<Release> {
    let output = run(bin_dir.join("postgres"), &["--version"])?;
    release_in(&String::from_utf8_lossy(&output.stdout))
}

/// Reads a line such as `postgres (PostgreSQL) 17.2 (Debian 17.2-1)`.
fn release_in(version: &str) -> Option<Release> {
    Release::parse(version.split_once("(PostgreSQL) ")?.1)
}

fn number_in(file: &Path) -> Option<u32> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

fn run(program: impl AsRef<OsStr>, arguments: &[&str]) -> Option<Output> {
    Command::new(program).args(arguments).env_remove("PGDATA").output().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_major_version_is_read_from_a_release_or_a_beta() {
        let major_in = |version| release_in(version).map(|it| it.major);
        assert_eq!(major_in("postgres (PostgreSQL) 15.20 (Debian 15.20-0+deb12u1)\n"), Some(15));
        assert_eq!(major_in("postgres (PostgreSQL) 18beta1\n"), Some(18));
        assert_eq!(major_in(""), None);
    }

    #[test]
    fn a_version_that_is_not_supported_is_refused() {
        let error = Installation::find(&PostgresConfig::default(), 14).unwrap_err();
        assert_eq!(error.to_string(), "cannot run PostgreSQL 14: versions 15 to 18 are supported");
    }
}
