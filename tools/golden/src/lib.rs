//! Golden tests, which fail when an encoding changes unnoticed, or when old data can no longer be read.
//!
//! `formats/N/` holds recorded samples of format N. `make record-formats` records those of the newest
//! anew, until docs/upgrading.md names its commit. From then on a change needs a new format.

mod sample;

use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Its table has a row for each format, with the commit in the second column.
const GUIDE: &str = "docs/upgrading.md";

/// The formats that have samples, oldest first.
pub fn recorded_formats() -> Vec<u32> {
    formats_in(Path::new(REPOSITORY))
}

/// Checks an encoding that is stored, with samples of every variant in it. What any earlier format
/// has recorded under this `name` must still be read as the same value.
#[track_caller]
pub fn stored<T: Serialize + Deserialize<'static>>(name: &str) {
    Samples::stored::<T>().assert(name);
}

/// Like [`stored`], for whatever `decode` returns. That keeps up with a tuple that has no name.
#[track_caller]
pub fn stored_for<T, E>(_decode: fn(&'static [u8]) -> Result<T, E>, name: &str)
where
    T: Serialize + Deserialize<'static>,
{
    stored::<T>(name);
}

/// Checks an encoding that is only read in the format that wrote it, such as a message between members.
#[track_caller]
pub fn current<T: Serialize + Deserialize<'static>>(name: &str) {
    Samples { accepts: Box::new(|_| Ok(())), ..Samples::stored::<T>() }.assert(name);
}

/// Checks a stored TOML file. What earlier formats have recorded must still be read.
#[track_caller]
pub fn text<T: Serialize + DeserializeOwned>(name: &str) {
    let value = toml::Value::try_from(sample::<T>()).expect("it can be encoded");
    let accepts =
        |old: &str| old.parse::<toml::Value>().map_err(say)?.try_into::<T>().map(drop).map_err(say);
    let lines = vec![(value.to_string(), String::new())];
    Samples { lines, accepts: Box::new(accepts) }.assert(name);
}

/// Checks values that are computed, such as hashes. Each that was ever recorded must still be among them.
#[track_caller]
pub fn values<L: ToString, B: AsRef<[u8]>>(name: &str, values: impl IntoIterator<Item = (L, B)>) {
    let line = |(label, bytes): (L, B)| (hex(bytes.as_ref()), label.to_string());
    let lines: Vec<Line> = values.into_iter().map(line).collect();
    let current = lines.clone();
    let accepts = move |old: &str| match current.iter().any(|(new, _)| new == old) {
        true => Ok(()),
        false => Err("it is no longer produced".into()),
    };
    Samples { lines, accepts: Box::new(accepts) }.assert(name);
}

/// A short stand-in for a long value.
pub fn digest(bytes: impl AsRef<[u8]>) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(bytes.as_ref()).to_be_bytes()
}

/// The [`digest`] of a script without its lines of comment and its layout.
pub fn sql_digest(script: &str) -> [u8; 8] {
    let code = script.lines().filter(|line| !line.trim_start().starts_with("--"));
    digest(code.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "))
}

/// A value in which every field is set.
pub fn sample<T: DeserializeOwned>() -> T {
    sample::samples().remove(0).0
}

/// A sample, and a description of it that may change.
type Line = (String, String);

/// Says whether this build still reads a sample of an earlier format.
type Reader = Box<dyn Fn(&str) -> Result<(), String>>;

struct Samples {
    /// What this build writes.
    lines: Vec<Line>,
    accepts: Reader,
}

impl Samples {
    fn stored<T: Serialize + Deserialize<'static>>() -> Self {
        let encode = |value: &T| hex(&postcard::to_stdvec(value).expect("it can be encoded"));
        let lines =
            sample::samples::<T>().iter().map(|(it, names)| (encode(it), names.clone())).collect();
        let accepts = move |old: &str| {
            let pairs =
                (0..old.len()).step_by(2).map(|at| u8::from_str_radix(&old[at..at + 2], 16));
            let bytes = pairs.collect::<Result<Vec<_>, _>>().map_err(say)?.leak();
            match encode(&postcard::from_bytes(bytes).map_err(say)?) == old {
                true => Ok(()),
                false => Err("it is read as something else".into()),
            }
        };
        Self { lines, accepts: Box::new(accepts) }
    }

    #[track_caller]
    fn assert(&self, name: &str) {
        let is_recording = std::env::var_os("INTERLOCK_RECORD_FORMATS").is_some();
        if let Err(complaint) = self.check(Path::new(REPOSITORY), name, is_recording) {
            panic!("{complaint}. See formats/README.md.");
        }
    }

    fn check(&self, repository: &Path, name: &str, is_recording: bool) -> Result<(), String> {
        let mut older = formats_in(repository);
        let newest = older.pop().ok_or("there is no format")?;
        let path_in = |format: u32| repository.join(format!("formats/{format}/{name}.txt"));
        for format in older {
            for ((sample, _), number) in load(&path_in(format)).iter().zip(1..) {
                (self.accepts)(sample).map_err(|why| {
                    let place = format!("line {number} of formats/{format}/{name}.txt");
                    format!("data of format {format} would be lost, and recording is no remedy: {place}: {why}")
                })?;
            }
        }

        let recorded = load(&path_in(newest));
        let has_changed = !recorded.iter().map(|it| &it.0).eq(self.lines.iter().map(|it| &it.0));
        if has_changed && !recorded.is_empty() && is_final(repository, newest)? {
            return Err(format!("\"{name}\" has changed, but format {newest} is final"));
        }
        if is_recording {
            let lines = self.lines.iter().map(|(sample, about)| format!("{sample}\t{about}"));
            let text: String = lines.map(|line| format!("{}\n", line.trim_end())).collect();
            return fs::write(path_in(newest), text).map_err(say);
        }
        match recorded == self.lines {
            true => Ok(()),
            false => Err(format!(
                "\"{name}\" is not as recorded; if that is meant, run `make record-formats`"
            )),
        }
    }
}

fn formats_in(repository: &Path) -> Vec<u32> {
    let entries = fs::read_dir(repository.join("formats")).expect("the samples are there");
    let mut formats: Vec<_> =
        entries.flatten().flat_map(|it| it.file_name().to_str()?.parse().ok()).collect();
    formats.sort_unstable();
    formats
}

/// Whether the guide names a commit for this format.
fn is_final(repository: &Path, format: u32) -> Result<bool, String> {
    let guide = fs::read_to_string(repository.join(GUIDE)).map_err(say)?;
    let row = guide.lines().find_map(|line| line.strip_prefix(&format!("| {format} | ")));
    Ok(row.ok_or(format!("{GUIDE} has no row for format {format}"))?.starts_with('`'))
}

fn load(path: &Path) -> Vec<Line> {
    let text = fs::read_to_string(path).unwrap_or_default();
    let parts = text.lines().map(|line| line.split_once('\t').unwrap_or((line, "")));
    parts.map(|(sample, about)| (sample.to_owned(), about.to_owned())).collect()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn say(error: impl ToString) -> String {
    error.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    macro_rules! message {
        ($name:ident, $inner:ident $variants:tt, $fields:tt) => {
            #[derive(Serialize, Deserialize)]
            enum $inner $variants
            #[derive(Serialize, Deserialize)]
            struct $name $fields
        };
    }

    message!(First, A { X, Y(u32) }, { id: u64, kinds: Vec<A> });
    message!(Renamed, B { X, Z(u32) }, { id: u64, kinds: Vec<B> });
    message!(Grown, C { X, Y(u32), Z }, { id: u64, kinds: Vec<C> });
    message!(Widened, D { X, Y(u64) }, { id: u64, kinds: Vec<D> });
    message!(Inserted, E { X, Z, Y(u32) }, { id: u64, kinds: Vec<E> });
    message!(Optional, F { X, Y(u32) }, { id: u64, kinds: Vec<F>, more: Option<u8> });

    #[test]
    fn a_final_format_changes_only_with_a_new_one_that_still_reads_it() {
        let root = tempfile::tempdir().unwrap();
        let make = |dir| fs::create_dir_all(root.path().join(dir)).unwrap();
        let check = |samples: Samples, records| samples.check(root.path(), "it", records).is_ok();
        ["docs", "formats/1"].into_iter().for_each(make);
        fs::write(root.path().join(GUIDE), "| 1 | `abc1234` |\n| 2 | not final |").unwrap();
        assert!(!check(Samples::stored::<First>(), false));
        assert!(check(Samples::stored::<First>(), true));
        assert!(check(Samples::stored::<First>(), false));
        for records in [false, true] {
            assert!(!check(Samples::stored::<Grown>(), records));
            assert!(!check(Samples::stored::<Widened>(), records));
            assert_eq!(check(Samples::stored::<Renamed>(), records), records);
        }

        make("formats/2");
        assert!(check(Samples::stored::<First>(), true));
        assert!(!check(Samples::stored::<Inserted>(), true));
        assert!(!check(Samples::stored::<Optional>(), true));
        assert!(!check(Samples::stored::<Grown>(), false));
        assert!(check(Samples::stored::<Grown>(), true));
        assert!(check(Samples::stored::<Grown>(), false));
    }
}
