//! Golden tests, which fail when a format changes and its version does not.
//!
//! `formats/N/` holds recorded samples of format N, and its file `release` names the first release
//! that has it. Until the workspace has that version, `make record-formats` records them anew. From
//! then on it changes no byte of them, and a change needs `formats/N+1/`. Whatever is recorded in an
//! older directory must still be read. CONTRIBUTING.md has the procedure.

mod sample;

use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../formats");

/// The format versions that have samples, oldest first.
pub fn recorded_formats() -> Vec<u16> {
    formats_in(Path::new(ROOT))
}

fn formats_in(root: &Path) -> Vec<u16> {
    let entries = fs::read_dir(root).expect("the samples are there").flatten();
    let mut formats: Vec<_> =
        entries.flat_map(|it| it.file_name().to_str()?.parse().ok()).collect();
    formats.sort_unstable();
    formats
}

/// Checks a binary encoding, with samples of every variant in it. `name` is that of their file.
#[track_caller]
pub fn binary<T: Serialize + Deserialize<'static>>(name: &str) {
    Samples::binary::<T>().assert(name);
}

/// Like [`binary`], for whatever `decode` returns. That keeps up with a tuple that has no name.
#[track_caller]
pub fn decoded_by<T, E>(_decode: fn(&'static [u8]) -> Result<T, E>, name: &str)
where
    T: Serialize + Deserialize<'static>,
{
    binary::<T>(name);
}

/// Checks values that are computed, such as hashes or the bytes of a file. They must never change.
#[track_caller]
pub fn values<L: ToString, B: AsRef<[u8]>>(name: &str, values: impl IntoIterator<Item = (L, B)>) {
    let line = |(label, bytes): (L, B)| (hex(bytes.as_ref()), label.to_string());
    let lines: Vec<Line> = values.into_iter().map(line).collect();
    let current = lines.clone();
    let accepts = move |old: &str| match current.iter().any(|(new, _)| new == old) {
        true => Ok(()),
        false => Err("it is no longer produced".into()),
    };
    Samples { lines, accepts: Box::new(accepts), may_grow: false }.assert(name);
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

/// Checks JSON that adjacent releases exchange. It may gain optional fields, and may lose none.
#[track_caller]
pub fn json<T: Serialize + DeserializeOwned>(name: &str) {
    Samples::json::<T>().assert(name);
}

/// Checks a text file that a release must accept from an earlier one. `text` is a sample of it.
#[track_caller]
pub fn text<E: ToString>(name: &str, text: &str, read: impl Fn(&str) -> Result<(), E> + 'static) {
    let lines = vec![(Value::from(text).to_string(), String::new())];
    let accepts =
        move |old: &str| read(&serde_json::from_str::<String>(old).map_err(say)?).map_err(say);
    Samples { lines, accepts: Box::new(accepts), may_grow: true }.assert(name);
}

/// A value in which every field is set.
pub fn sample<T: DeserializeOwned>() -> T {
    sample::samples().remove(0).0
}

/// A sample, and a description of it that may change.
type Line = (String, String);

/// Says whether this build still reads a recorded sample.
type Reader = Box<dyn Fn(&str) -> Result<(), String>>;

struct Samples {
    /// What this build writes.
    lines: Vec<Line>,
    accepts: Reader,
    /// The encoding describes itself, so it may change in any way that `accepts` allows.
    may_grow: bool,
}

impl Samples {
    fn binary<T: Serialize + Deserialize<'static>>() -> Self {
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
        Self { lines, accepts: Box::new(accepts), may_grow: false }
    }

    fn json<T: Serialize + DeserializeOwned>() -> Self {
        let encode = |value: &T| serde_json::to_value(value).expect("it can be encoded");
        let samples = sample::samples::<T>();
        let lines = samples.iter().map(|(it, _)| (encode(it).to_string(), String::new())).collect();
        let accepts = move |old: &str| {
            let new = encode(&serde_json::from_str(old).map_err(say)?);
            match missing_key(&serde_json::from_str(old).map_err(say)?, &new) {
                Some(key) => Err(format!("the field \"{key}\" is gone")),
                None => Ok(()),
            }
        };
        Self { lines, accepts: Box::new(accepts), may_grow: true }
    }

    #[track_caller]
    fn assert(&self, name: &str) {
        let is_recording = std::env::var_os("INTERLOCK_RECORD_FORMATS").is_some();
        if let Err(complaint) = self.check(Path::new(ROOT), name, is_recording) {
            panic!("{complaint}. See \"Changing a format\" in CONTRIBUTING.md.");
        }
    }

    fn check(&self, root: &Path, name: &str, is_recording: bool) -> Result<(), String> {
        let mut older = formats_in(root);
        let newest = older.pop().ok_or("there is no format")?;
        let path_in = |format: u16| root.join(format!("{format}/{name}.txt"));
        older.iter().try_for_each(|&format| self.check_reading(&path_in(format)))?;

        let path = path_in(newest);
        let is_released = is_released(&path.with_file_name("release"))?;
        let recorded = load(&path);
        if is_released || self.may_grow && !is_recording {
            self.check_reading(&path)?;
        }
        let samples_of = |lines: &[Line]| lines.iter().map(|it| it.0.clone()).collect::<Vec<_>>();
        let has_changed = samples_of(&recorded) != samples_of(&self.lines);
        if is_released && has_changed && !self.may_grow && path.exists() {
            return Err(format!("\"{name}\" has changed, but format {newest} is released"));
        }
        if is_recording {
            let lines = self.lines.iter().map(|(sample, about)| format!("{sample}\t{about}"));
            let text: String = lines.map(|line| format!("{}\n", line.trim_end())).collect();
            return fs::write(path, text).map_err(say);
        }
        match recorded == self.lines || self.may_grow && path.exists() {
            true => Ok(()),
            false => Err(format!(
                "\"{name}\" is not as recorded; if that is meant, run `make record-formats`"
            )),
        }
    }

    fn check_reading(&self, path: &Path) -> Result<(), String> {
        load(path).iter().zip(1..).try_for_each(|((sample, _), number)| {
            (self.accepts)(sample)
                .map_err(|why| format!("line {number} of {}: {why}", path.display()))
        })
    }
}

/// Whether the workspace has reached the version that this file names.
fn is_released(file: &Path) -> Result<bool, String> {
    let numbers =
        |version: &str| -> Vec<u64> { version.trim().split('.').flat_map(str::parse).collect() };
    let release =
        fs::read_to_string(file).map_err(|error| format!("{}: {error}", file.display()))?;
    Ok(numbers(env!("CARGO_PKG_VERSION")) >= numbers(&release))
}

fn load(path: &Path) -> Vec<Line> {
    let text = fs::read_to_string(path).unwrap_or_default();
    let parts = text.lines().map(|line| line.split_once('\t').unwrap_or((line, "")));
    parts.map(|(sample, about)| (sample.to_owned(), about.to_owned())).collect()
}

/// A key that `old` has somewhere, and `new` lacks in that place.
fn missing_key(old: &Value, new: &Value) -> Option<String> {
    match old {
        Value::Object(fields) => fields.iter().find_map(|(key, old)| match new.get(key) {
            Some(new) => missing_key(old, new),
            None => Some(key.clone()),
        }),
        Value::Array(items) => {
            items.iter().zip(0..).find_map(|(old, at)| missing_key(old, &new[at]))
        }
        _ => None,
    }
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
    message!(Required, G { X, Y(u32) }, { id: u64, kinds: Vec<G>, more: u8 });
    message!(Dropped, H { X, Y(u32) }, { kinds: Vec<H> });

    fn add_format(root: &Path, format: &str, release: &str) {
        fs::create_dir(root.join(format)).unwrap();
        fs::write(root.join(format).join("release"), release).unwrap();
    }

    #[test]
    fn a_released_format_changes_only_with_a_new_version_that_still_reads_it() {
        let root = tempfile::tempdir().unwrap();
        let check = |samples: Samples, records| samples.check(root.path(), "it", records).is_ok();
        add_format(root.path(), "1", "0.0.1");
        assert!(!check(Samples::binary::<First>(), false));
        assert!(
            check(Samples::binary::<First>(), true) && check(Samples::binary::<First>(), false)
        );
        for records in [false, true] {
            assert!(!check(Samples::binary::<Grown>(), records));
            assert!(!check(Samples::binary::<Widened>(), records));
            assert!(!check(Samples::binary::<Optional>(), records));
            assert_eq!(check(Samples::binary::<Renamed>(), records), records);
        }

        add_format(root.path(), "2", "999.0.0");
        assert!(!check(Samples::binary::<Inserted>(), true));
        assert!(!check(Samples::binary::<Grown>(), false));
        assert!(
            check(Samples::binary::<Grown>(), true) && check(Samples::binary::<Grown>(), false)
        );
    }

    #[test]
    fn json_may_gain_optional_fields_and_nothing_else() {
        let root = tempfile::tempdir().unwrap();
        let check = |samples: Samples, records| samples.check(root.path(), "it", records).is_ok();
        add_format(root.path(), "1", "0.0.1");
        assert!(check(Samples::json::<First>(), true));
        assert!(check(Samples::json::<Optional>(), false));
        assert!(!check(Samples::json::<Required>(), true));
        assert!(!check(Samples::json::<Dropped>(), true));
    }
}
