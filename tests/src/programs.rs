//! Our own executable, and other programs that tests run.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use crate::PATIENCE;

/// The `interlock` executable in the profile of these tests, with its extension beside it.
pub fn executable() -> &'static Path {
    static BUILT: LazyLock<PathBuf> = LazyLock::new(|| {
        if let Some(other) = std::env::var_os("INTERLOCK_EXECUTABLE") {
            return other.into();
        }
        // Cargo builds neither another package's executable nor a cdylib for a test, and a stale
        // one would be tested without a word.
        let is_built = std::env::var_os("INTERLOCK_BUILT").is_some();
        assert!(is_built, "run these tests with scripts/test, which builds what they start");
        let test = std::env::current_exe().expect("a process knows its executable");
        test.ancestors().nth(2).expect("tests are in target/PROFILE/deps").join("interlock")
    });
    &BUILT
}

/// The same program in the format of a later release, which `scripts/build-next-release` has built.
pub fn next_executable() -> &'static Path {
    static PATH: LazyLock<PathBuf> =
        LazyLock::new(|| executable().with_file_name("interlock-next"));
    &PATH
}

#[derive(Debug)]
pub struct Output {
    /// None if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    /// Asserts success, and returns what was printed.
    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "the program failed:\n{}\n{}", self.stdout, self.stderr);
        self.stdout
    }

    /// Asserts an orderly failure whose message includes `expected`.
    #[track_caller]
    pub fn fails_with(self, expected: &str) {
        assert!(matches!(self.code, Some(1..=3)), "it did not fail in good order: {self:#?}");
        assert!(self.stderr.contains(expected), "{expected:?} is not in:\n{}", self.stderr);
    }
}

/// Runs a program to its end.
#[track_caller]
pub fn run(command: &mut Command) -> Output {
    // Files, unlike pipes, need no reader while the program runs.
    let [stdout, stderr] = [(); 2].map(|()| tempfile::tempfile().expect("no temporary file"));
    let lend = |file: &File| file.try_clone().expect("out of descriptors");
    let child = command.stdin(Stdio::null()).stdout(lend(&stdout)).stderr(lend(&stderr)).spawn();
    let mut child = child.unwrap_or_else(|error| panic!("could not run {command:?}: {error}"));
    if interlock_dev::wait_until(5 * PATIENCE, || Ok(child.try_wait()?.is_some())).is_err() {
        child.kill().expect("could not kill a program that hung");
    }
    let code = child.wait().expect("it is our child").code();
    Output { code, stdout: read_back(stdout), stderr: read_back(stderr) }
}

/// Runs `interlock` with these arguments.
#[track_caller]
pub fn interlock(arguments: &[&str]) -> Output {
    run(Command::new(executable()).args(arguments))
}

fn read_back(mut file: File) -> String {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).expect("could not read the output");
    String::from_utf8_lossy(&bytes).into_owned()
}
