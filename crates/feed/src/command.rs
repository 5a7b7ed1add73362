//! Parses the commands of "Streaming Replication Protocol" in PostgreSQL's manual.

use crate::{Error, Lsn, Options, Result};

/// PostgreSQL cuts longer names short.
const NAME_BYTES_MAX: usize = 63;

#[derive(Debug, PartialEq, Eq)]
pub enum Command {
    IdentifySystem,
    CreateSlot { name: String, plugin: String, is_temporary: bool, snapshot: SnapshotUse },
    AlterSlot { name: String },
    DropSlot { name: String, waits: bool },
    Start { name: String, from: Lsn, options: Options },
}

/// What becomes of the snapshot that a new slot's changes follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotUse {
    Export,
    Use,
    Nothing,
}

impl Command {
    /// Returns `None` for a text that must be SQL.
    pub fn parse(text: &str) -> Result<Option<Self>> {
        let mut words = Words(text);
        let first = words.word().to_ascii_uppercase();
        let command = match &*first {
            "IDENTIFY_SYSTEM" => Self::IdentifySystem,
            "CREATE_REPLICATION_SLOT" => words.create_slot()?,
            "ALTER_REPLICATION_SLOT" => {
                let name = words.name()?;
                end_slot_options(words.options()?)?;
                Self::AlterSlot { name }
            }
            "DROP_REPLICATION_SLOT" => {
                Self::DropSlot { name: words.name()?, waits: words.keyword("WAIT") }
            }
            "START_REPLICATION" => words.start()?,
            "BASE_BACKUP" | "READ_REPLICATION_SLOT" | "TIMELINE_HISTORY" | "UPLOAD_MANIFEST" => {
                return Err(physical());
            }
            _ => return Ok(None),
        };
        words.sign(';');
        words.end().map(|()| Some(command))
    }

    /// What CommandComplete says of it.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::IdentifySystem => "IDENTIFY_SYSTEM",
            Self::CreateSlot { .. } => "CREATE_REPLICATION_SLOT",
            Self::AlterSlot { .. } => "ALTER_REPLICATION_SLOT",
            Self::DropSlot { .. } => "DROP_REPLICATION_SLOT",
            Self::Start { .. } => "START_REPLICATION",
        }
    }
}

/// Reads names that are separated by commas.
pub(crate) fn parse_names(list: &str) -> Option<Vec<String>> {
    let mut words = Words(list);
    let names = words.list(Words::name).ok()?;
    words.end().ok().map(|()| names)
}

/// Every slot survives a failover, and no transaction is ever prepared, so these options change nothing.
fn end_slot_options(mut options: Options) -> Result<()> {
    options.ignore(&["two_phase", "failover"]);
    options.end()
}

fn physical() -> Error {
    Error::new("0A000", "cannot replicate a group physically, only logically")
}

fn syntax_error() -> Error {
    Error::new("42601", "syntax error in a replication command")
}

/// What is left of a command.
struct Words<'a>(&'a str);

impl<'a> Words<'a> {
    fn create_slot(&mut self) -> Result<Command> {
        let (name, is_temporary) = (self.name()?, self.keyword("TEMPORARY"));
        if !self.keyword("LOGICAL") {
            return Err(if self.keyword("PHYSICAL") { physical() } else { syntax_error() });
        }
        let (plugin, mut options) = (self.name()?, self.options()?);
        let mut snapshot = options.take("snapshot", |value| match value {
            "export" => Some(SnapshotUse::Export),
            "use" => Some(SnapshotUse::Use),
            "nothing" => Some(SnapshotUse::Nothing),
            _ => None,
        })?;
        end_slot_options(options)?;
        // Before version 15, the options were keywords.
        loop {
            match &*self.word().to_ascii_uppercase() {
                "EXPORT_SNAPSHOT" => snapshot = Some(SnapshotUse::Export),
                "USE_SNAPSHOT" => snapshot = Some(SnapshotUse::Use),
                "NOEXPORT_SNAPSHOT" => snapshot = Some(SnapshotUse::Nothing),
                "TWO_PHASE" => {}
                "" => break,
                _ => return Err(syntax_error()),
            }
        }
        let snapshot = snapshot.unwrap_or(SnapshotUse::Export);
        Ok(Command::CreateSlot { name, plugin, is_temporary, snapshot })
    }

    fn start(&mut self) -> Result<Command> {
        let name = self.keyword("SLOT").then(|| self.name()).transpose()?;
        let name = name.filter(|_| self.keyword("LOGICAL")).ok_or_else(physical)?;
        let from = Lsn::parse(self.word()).ok_or_else(syntax_error)?;
        Ok(Command::Start { name, from, options: self.options()? })
    }

    fn options(&mut self) -> Result<Options> {
        if !self.sign('(') {
            return Ok(Options::default());
        }
        let options = self.list(|words| {
            let name = words.name()?;
            Ok((name, words.quoted('\'')?.or_else(|| words.name().ok())))
        })?;
        self.sign(')').then_some(Options(options)).ok_or_else(syntax_error)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.sign(',') {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn name(&mut self) -> Result<String> {
        let mut name = self.quoted('"')?.unwrap_or_else(|| self.word().to_ascii_lowercase());
        name.truncate(name.floor_char_boundary(NAME_BYTES_MAX));
        if name.is_empty() { Err(syntax_error()) } else { Ok(name) }
    }

    /// Takes a text in these quotes if one comes next. Within it, two of them stand for one.
    fn quoted(&mut self, quote: char) -> Result<Option<String>> {
        if !self.sign(quote) {
            return Ok(None);
        }
        let mut text = String::new();
        loop {
            let (part, rest) = self.0.split_once(quote).ok_or_else(syntax_error)?;
            text += part;
            self.0 = rest;
            let Some(rest) = rest.strip_prefix(quote) else { return Ok(Some(text)) };
            text.push(quote);
            self.0 = rest;
        }
    }

    /// Takes the next word, which is empty if something else comes next.
    fn word(&mut self) -> &'a str {
        let text = self.0.trim_start();
        self.0 = text.trim_start_matches(|it: char| it.is_alphanumeric() || "_$/".contains(it));
        &text[..text.len() - self.0.len()]
    }

    /// Takes this word if it comes next.
    fn keyword(&mut self, keyword: &str) -> bool {
        let before = self.0;
        let is_next = self.word().eq_ignore_ascii_case(keyword);
        if !is_next {
            self.0 = before;
        }
        is_next
    }

    /// Takes this character if it comes next.
    fn sign(&mut self, sign: char) -> bool {
        self.0.trim_start().strip_prefix(sign).map(|rest| self.0 = rest).is_some()
    }

    fn end(self) -> Result<()> {
        if self.0.trim().is_empty() { Ok(()) } else { Err(syntax_error()) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn both_spellings_of_a_new_slots_options_mean_the_same() {
        let (name, plugin, snapshot) = ("s".into(), "pgoutput".into(), SnapshotUse::Use);
        let expected = Ok(Some(Command::CreateSlot { name, plugin, is_temporary: true, snapshot }));
        for options in ["(SNAPSHOT 'use', TWO_PHASE, FAILOVER true);", "TWO_PHASE USE_SNAPSHOT"] {
            let text =
                format!("CREATE_REPLICATION_SLOT S TEMPORARY LOGICAL \"pgoutput\" {options}");
            assert_eq!(Command::parse(&text), expected);
        }
    }

    #[test]
    fn quotes_keep_any_text_in_an_option() {
        let text = r#"START_REPLICATION SLOT "s" LOGICAL 1/A ("A-b" '"x''s", y)', c)"#;
        let options =
            Options(vec![("A-b".into(), Some(r#""x's", y)"#.into())), ("c".into(), None)]);
        let expected = Command::Start { name: "s".into(), from: Lsn(1 << 32 | 10), options };
        assert_eq!(Command::parse(text), Ok(Some(expected)));
        assert_eq!(parse_names(r#" "A"",b" , C"#), Some(vec!["A\",b".into(), "c".into()]));
    }

    #[test]
    fn sql_is_passed_on_and_physical_replication_is_refused() {
        assert_eq!(Command::parse("SHOW wal_level"), Ok(None));
        for text in ["START_REPLICATION 0/1", "CREATE_REPLICATION_SLOT s PHYSICAL", "BASE_BACKUP"] {
            assert_eq!(Command::parse(text), Err(physical()));
        }
    }

    proptest! {
        #[test]
        fn noise_never_panics(rest in r#"[ ()"',;é0/a]{0,12}"#) {
            let _ = Command::parse(&format!("START_REPLICATION SLOT s LOGICAL 0/0 {rest}"));
            let _ = Command::parse(&format!("CREATE_REPLICATION_SLOT s LOGICAL {rest}"));
        }
    }
}
