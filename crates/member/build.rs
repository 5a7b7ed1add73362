//! Builds the extension's SQL into the member, which runs it when it founds a group.

use std::path::{Path, PathBuf};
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
    Ok(())
}
