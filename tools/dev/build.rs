//! Compiles the library that is preloaded into members whose disks are rigged.

use std::env;
use std::path::Path;

const SOURCE: &str = "src/rig/disk.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = Path::new(&env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("disk.so");
    let mut compiler = cc::Build::new().debug(false).get_compiler().to_command();
    let status = compiler.args(["-shared", SOURCE, "-ldl", "-o"]).arg(library).status();
    assert!(status.is_ok_and(|status| status.success()), "could not compile {SOURCE}");
}
