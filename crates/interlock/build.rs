//! Builds the extension into the executable for `cargo install`, which installs no other file.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    println!("cargo::rerun-if-env-changed=INTERLOCK_EMBED_EXTENSION");
    let out_dir = PathBuf::from(env::var("OUT_DIR")?);
    let library = match env::var("INTERLOCK_EMBED_EXTENSION").as_deref() {
        Ok("no") => Vec::new(),
        _ => build_extension(&out_dir.join("target"))?,
    };
    Ok(fs::write(out_dir.join("extension.so"), library)?)
}

/// Compiles the extension for the PostgreSQL of `pg_config`, and returns the library.
fn build_extension(target_dir: &Path) -> Result<Vec<u8>> {
    println!("cargo::rerun-if-env-changed=PGRX_PG_CONFIG_PATH");
    println!("cargo::rerun-if-changed=..");
    let pg_config = find_pg_config().ok_or(
        "cannot find pg_config: install PostgreSQL with its server headers, and clang, or name \
         that program in PGRX_PG_CONFIG_PATH",
    )?;
    let version = String::from_utf8(Command::new(&pg_config).arg("--version").output()?.stdout)?;
    let major = version.split(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty());
    let major = major.ok_or("pg_config names no version")?;
    println!("cargo::rustc-env=EXTENSION_MAJOR={major}");

    let profile = env::var("PROFILE")?;
    let status = Command::new(env::var("CARGO")?)
        .args(["build", "--locked", "--package=interlock-extension", "--no-default-features"])
        .arg(format!("--features=pg{major}"))
        .args((profile == "release").then_some("--release"))
        .arg("--target-dir")
        .arg(target_dir)
        .env("PGRX_PG_CONFIG_PATH", pg_config)
        .stdout(Stdio::null())
        .status()?;
    if !status.success() {
        return Err(format!("could not build the extension for {}", version.trim()).into());
    }
    Ok(fs::read(target_dir.join(profile).join("libinterlock_extension.so"))?)
}

fn find_pg_config() -> Option<PathBuf> {
    let on_path = || {
        let path = env::var_os("PATH")?;
        env::split_paths(&path).map(|dir| dir.join("pg_config")).find(|it| it.is_file())
    };
    env::var_os("PGRX_PG_CONFIG_PATH").map(PathBuf::from).or_else(on_path)
}
