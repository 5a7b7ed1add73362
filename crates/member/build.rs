//! Builds in the extension's SQL and its migrations, which a member runs.

use std::path::PathBuf;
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
