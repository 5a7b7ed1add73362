//! Builds in what a member must know of the extension: its SQL, and which PostgreSQL it is for.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let out_dir = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let texts = scripts_in("../extension/sql")?.into_iter().map(fs::read_to_string);
    fs::write(out_dir.join("extension.sql"), texts.collect::<io::Result<Vec<_>>>()?.join("\n"))?;

    let mut migrations = Vec::new();
    for path in scripts_in("../extension/migrations")? {
        let format = path.file_name().and_then(|it| it.to_str()?.split_once('-')?.0.parse().ok());
        let format: u32 = format.expect("a migration is named FORMAT-subject.sql");
        migrations.push((format, fs::read_to_string(path)?));
    }
    migrations.sort_by_key(|&(format, _)| format);
    fs::write(out_dir.join("migrations.rs"), format!("&{migrations:?}"))?;

    println!("cargo::rerun-if-env-changed=PGRX_PG_CONFIG_PATH");
    let pg_config = env::var_os("PGRX_PG_CONFIG_PATH").unwrap_or_else(|| "pg_config".into());
    let bin_dir = Command::new(pg_config).arg("--bindir").output()?.stdout;
    println!("cargo::rustc-env=INTERLOCK_POSTGRES_BIN_DIR={}", String::from_utf8_lossy(&bin_dir));
    Ok(())
}

/// In the order of their names.
fn scripts_in(dir: &str) -> io::Result<Vec<PathBuf>> {
    println!("cargo::rerun-if-changed={dir}");
    let mut paths: Vec<PathBuf> =
        fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == "sql"));
    paths.sort();
    Ok(paths)
}
