//! Builds in what a member must know of the extension: its SQL, and which PostgreSQL it is for.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let scripts = Path::new("../extension/sql");
    println!("cargo::rerun-if-changed={}", scripts.display());
    let mut paths: Vec<PathBuf> =
        fs::read_dir(scripts)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.sort();
    let texts: Vec<String> = paths.iter().map(fs::read_to_string).collect::<io::Result<_>>()?;
    let out_dir = env::var_os("OUT_DIR").expect("cargo sets OUT_DIR");
    fs::write(Path::new(&out_dir).join("extension.sql"), texts.join("\n"))?;

    println!("cargo::rerun-if-env-changed=PGRX_PG_CONFIG_PATH");
    let pg_config = env::var_os("PGRX_PG_CONFIG_PATH").unwrap_or_else(|| "pg_config".into());
    let bin_dir = Command::new(pg_config).arg("--bindir").output()?.stdout;
    println!("cargo::rustc-env=INTERLOCK_POSTGRES_BIN_DIR={}", String::from_utf8_lossy(&bin_dir));
    Ok(())
}
