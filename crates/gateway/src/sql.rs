//! The little that the gateway reads of SQL: a statement's first words.
//!
//! Only what matches a grammar below in full is answered without PostgreSQL. For the rest, the
//! kind is a hint that chooses an error code or a precaution, never what gets replicated.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Control(Control),
    /// A BEGIN that only PostgreSQL can judge.
    OtherBegin,
    /// SET, SHOW and the like, with no statement after it, so nothing is read.
    Setting,
    Copy,
    Select,
    /// INSERT, UPDATE, DELETE, MERGE, or WITH, which may hide any of them.
    Modify,
    Empty,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// `plain` if it has no modes, so that any spelling of it will do.
    Begin {
        tag: &'static str,
        plain: bool,
    },
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
}

impl Kind {
    pub fn begins_block(self) -> bool {
        matches!(self, Self::OtherBegin | Self::Control(Control::Begin { .. }))
    }

    pub fn ends_block(self) -> bool {
        self.ending().is_some()
    }

    /// The COMMIT or ROLLBACK that this is, if it is one.
    pub fn ending(self) -> Option<Control> {
        match self {
            Self::Control(it @ (Control::Commit { .. } | Control::Rollback { .. })) => Some(it),
            _ => None,
        }
    }
}

/// How a query string starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub kind: Kind,
    /// Where the statements after a [`Kind::Control`] begin, if there are any.
    pub rest_at: Option<usize>,
}

impl Head {
    pub fn of(text: &[u8]) -> Self {
        let mut words = Words(text);
        words.skip_empty_statements();
        let kind = words.kind();
        words.skip_empty_statements();
        let more = matches!(kind, Kind::Control(_)) && !words.0.is_empty();
        Self { kind, rest_at: more.then(|| text.len() - words.0.len()) }
    }

    /// The kind of the string as a whole.
    pub fn alone(self) -> Kind {
        match self.rest_at {
            None => self.kind,
            Some(_) if self.kind.begins_block() => Kind::OtherBegin,
            Some(_) => Kind::Other,
        }
    }
}

/// A statement that drivers send by themselves, and that cannot fail in a sound transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Housekeeping {
    Empty,
    Savepoint,
    Release,
    RollbackTo,
    /// Of one name, or of all.
    Deallocate(Option<Vec<u8>>),
    Close(Option<Vec<u8>>),
}

impl Housekeeping {
    /// The first statement of a string, and where the others begin, if there are any.
    pub fn first(text: &[u8]) -> Option<(Self, Option<usize>)> {
        let mut words = Words(text);
        words.skip_empty_statements();
        let housekeeping = words.housekeeping().filter(|_| words.at_end())?;
        words.skip_empty_statements();
        Some((housekeeping, (!words.0.is_empty()).then(|| text.len() - words.0.len())))
    }

    pub fn alone(text: &[u8]) -> Option<Self> {
        Self::first(text).and_then(|(it, rest_at)| rest_at.is_none().then_some(it))
    }

    pub fn tag(&self) -> &'static str {
        match self {
            Self::Empty => "",
            Self::Savepoint => "SAVEPOINT",
            Self::Release => "RELEASE",
            Self::RollbackTo => "ROLLBACK",
            Self::Deallocate(Some(_)) => "DEALLOCATE",
            Self::Deallocate(None) => "DEALLOCATE ALL",
            Self::Close(Some(_)) => "CLOSE CURSOR",
            Self::Close(None) => "CLOSE CURSOR ALL",
        }
    }
}

/// Whether a string does nothing but tidy a session, as a pool does when it takes a connection back.
/// Such a string reads no table, and opens no transaction block. An empty one does not count: it is
/// how a pool asks whether a connection is of any use.
pub fn only_resets(text: &[u8]) -> bool {
    let mut words = Words(text);
    words.skip_empty_statements();
    while words.reset() {
        words.skip_empty_statements();
        if words.0.is_empty() {
            return true;
        }
    }
    false
}

/// Whether any statement in a string may end a transaction block. It errs towards yes.
pub fn may_end_block(text: &[u8]) -> bool {
    let endings: [&[u8]; 5] = [b"abort", b"commit", b"end", b"prepare", b"rollback"];
    let mut words = text.split(|byte| !byte.is_ascii_alphabetic());
    words.any(|word| endings.iter().any(|it| word.eq_ignore_ascii_case(it)))
}

/// Whether any of these names stands in a string, even in a literal.
pub fn mentions(text: &[u8], names: &[&str]) -> bool {
    let mut words = text.split(|&byte| !byte.is_ascii_alphabetic() && byte != b'_');
    words.any(|word| names.iter().any(|name| word.eq_ignore_ascii_case(name.as_bytes())))
}

/// Whether a statement writes one table, names no other and returns no rows. It errs towards no.
pub fn is_plain_write(text: &[u8]) -> bool {
    let mut words = Words(text);
    (words.take("insert into") || words.take("update") || words.take("delete from"))
        && !mentions(words.0, &["from", "returning", "select", "table", "using"])
}

/// At least as many as a string has of statements that neither begin nor end a block.
pub fn most_statements(text: &[u8]) -> u32 {
    let pieces = text.split(|&byte| byte == b';');
    pieces.filter(|it| !matches!(Head::of(it).kind, Kind::Control(_) | Kind::Empty)).count() as u32
}

pub fn is_one_statement(text: &[u8]) -> bool {
    Words(text).is_last()
}

/// Whether a query string may end a transaction and go on with another.
pub fn may_hold_several(text: &[u8]) -> bool {
    !Words(text).is_last()
}

/// Whether a string starts with `SHOW`, or with a query that names a catalog or asks for the
/// current schema. Housekeeping may come before either.
pub fn is_inquiry(mut text: &[u8]) -> bool {
    while let Some((_, Some(rest_at))) = Housekeeping::first(text) {
        text = &text[rest_at..];
    }
    // A name that a bracket follows is a function's.
    let is_catalog = |word: &[u8]| {
        word.get(..3).is_some_and(|it| it.eq_ignore_ascii_case(b"pg_")) && !word.ends_with(b"(")
    };
    let mut words = text.split_inclusive(|it| !it.is_ascii_alphanumeric() && !b"_.".contains(it));
    match Head::of(text).kind {
        Kind::Select => words.any(is_catalog) || Words(text).take("select current_schema"),
        _ => Words(text.trim_ascii_start()).take("show"),
    }
}

/// Whether a statement is a `DEALLOCATE` or a `DISCARD ALL`.
pub fn deallocates(text: &[u8]) -> bool {
    let mut words = Words(text);
    words.skip_empty_statements();
    words.take("deallocate") || words.take("discard all")
}

/// If this is one of the questions by which drivers choose a server, a query that answers it as a standby does.
/// Only a replica claims to be in recovery, and only to the bare question. A tool that asks as part of a
/// larger query would go on to functions that only a real standby has.
pub fn answer_as_standby(text: &[u8], is_replica: bool) -> Option<&'static [u8]> {
    let asks = |question| {
        let mut words = Words(text);
        words.take(question) && words.at_end() && words.is_last()
    };
    let is_only = |query: &str| {
        let significant = text.iter().filter(|it| !it.is_ascii_whitespace() && **it != b';');
        significant.map(u8::to_ascii_lowercase).eq(query.bytes().filter(|&it| it != b' '))
    };
    if asks("show transaction_read_only") {
        Some(b"SELECT 'on' AS transaction_read_only")
    } else if !is_replica {
        None
    } else if asks("show in_hot_standby") {
        Some(b"SELECT 'on' AS in_hot_standby")
    } else if asks("show default_transaction_read_only") {
        Some(b"SELECT 'on' AS default_transaction_read_only")
    } else if is_only("select pg_is_in_recovery()")
        || is_only("select pg_catalog.pg_is_in_recovery()")
    {
        Some(b"SELECT true AS pg_is_in_recovery")
    } else {
        None
    }
}

pub fn is_call(text: &[u8]) -> bool {
    let mut words = Words(text);
    words.skip_empty_statements();
    words.take("call")
}

/// The names that a string deallocates one by one. Some may merely be inside a literal.
pub fn deallocated_names(text: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    text.split(|&byte| byte == b';').filter_map(|piece| match Housekeeping::alone(piece)? {
        Housekeeping::Deallocate(name) => name,
        _ => None,
    })
}

/// The kind of each statement of a string. One in a literal or in the body of a `DO` block does not count.
/// With `has_escapes`, a backslash escapes in every literal, as when `standard_conforming_strings` is off.
pub fn kinds(text: &[u8], has_escapes: bool) -> impl Iterator<Item = Kind> {
    starts(Words(text), has_escapes).map(|words| Head::of(words.0).kind)
}

/// Where the statement after the first `count` begins, if it is a COMMIT, or a ROLLBACK that ends the string. It errs
/// towards no. Nothing behind that place would be run, since this is for a transaction whose COMMIT is to fail.
pub fn ending_after(text: &[u8], count: usize) -> Option<usize> {
    let mut first = Words(text);
    first.skip_empty_statements();
    let [rest, escaped] = [false, true].map(|it| Some(starts(first, it).nth(count)?.0.len()));
    let (done, rest) = text.split_at(text.len() - rest.filter(|_| rest == escaped)?);
    // Rules and the bodies of functions can hold semicolons that are not quoted.
    let may_nest = mentions(done, &["create"]) && mentions(done, &["atomic", "rule"]);
    let head = Head::of(rest);
    let is_ending =
        matches!(head.kind, Kind::Control(Control::Commit { .. })) || head.alone().ends_block();
    (is_ending && !may_nest).then_some(done.len())
}

/// The text from each of its statements on.
fn starts(first: Words<'_>, has_escapes: bool) -> impl Iterator<Item = Words<'_>> {
    std::iter::successors(Some(first), move |&(mut words)| {
        if words.is_last() {
            return None;
        }
        while !words.at_end() {
            words.skip_token(has_escapes);
        }
        words.skip_empty_statements();
        Some(words)
    })
}

/// The text that is still to be read.
#[derive(Clone, Copy)]
struct Words<'a>(&'a [u8]);

impl<'a> Words<'a> {
    fn kind(&mut self) -> Kind {
        match self.0.first() {
            None => return Kind::Empty,
            Some(b'(') => return Kind::Select,
            Some(_) => {}
        }
        let first = self.word();
        let is = |words: &[&str]| words.iter().any(|it| first.eq_ignore_ascii_case(it.as_bytes()));
        if is(&["select", "values", "table"]) {
            Kind::Select
        } else if is(&["insert", "update", "delete", "merge", "with"]) {
            Kind::Modify
        } else if is(&["begin"]) {
            self.skip_noise();
            self.begin("BEGIN")
        } else if is(&["start"]) && self.take("transaction") {
            self.begin("START TRANSACTION")
        } else if is(&["commit", "end"]) {
            self.ending().map_or(Kind::Other, |chain| Kind::Control(Control::Commit { chain }))
        } else if is(&["rollback", "abort"]) {
            self.ending().map_or(Kind::Other, |chain| Kind::Control(Control::Rollback { chain }))
        } else if is(&["copy"]) {
            Kind::Copy
        } else if is(&["set", "reset", "show", "discard", "deallocate", "unlisten"])
            && self.is_last()
        {
            Kind::Setting
        } else {
            Kind::Other
        }
    }

    fn housekeeping(&mut self) -> Option<Housekeeping> {
        if self.0.is_empty() {
            Some(Housekeeping::Empty)
        } else if self.take("savepoint") {
            self.name().map(|_| Housekeeping::Savepoint)
        } else if self.take("release") {
            self.skip_unless_last("savepoint");
            self.name().map(|_| Housekeeping::Release)
        } else if self.take("rollback") {
            self.skip_noise();
            self.take("to").then(|| self.skip_unless_last("savepoint"))?;
            self.name().map(|_| Housekeeping::RollbackTo)
        } else if self.take("deallocate") {
            self.skip_unless_last("prepare");
            self.name_or_all().map(Housekeeping::Deallocate)
        } else if self.take("close") {
            self.name_or_all().map(Housekeeping::Close)
        } else {
            None
        }
    }

    /// Reads a statement of [`only_resets`], up to its end.
    fn reset(&mut self) -> bool {
        const COMMANDS: [&str; 6] = ["set", "reset", "discard", "deallocate", "unlisten", "close"];
        if COMMANDS.iter().any(|it| self.take(it)) {
            return self.skip_to_end().is_some();
        }
        if ["rollback", "abort", "commit", "end"].iter().any(|it| self.take(it)) {
            return self.ending() == Some(false);
        }
        self.take("select")
            && (!self.take("pg_catalog") || self.take_sign(b'.'))
            && self.take("pg_advisory_unlock_all")
            && self.take_sign(b'(')
            && self.take_sign(b')')
            && self.at_end()
    }

    /// Gives up at whatever PostgreSQL might read otherwise: a backslash, or a dollar sign.
    fn skip_to_end(&mut self) -> Option<()> {
        while !self.at_end() {
            let length = match self.0 {
                [quote @ (b'\'' | b'"'), rest @ ..] => rest.iter().position(|it| it == quote)? + 2,
                [b'$', ..] | [b'/', b'*', ..] => return None,
                _ => 1,
            };
            let (token, rest) = self.0.split_at(length);
            (!token.contains(&b'\\')).then(|| self.0 = rest)?;
        }
        Some(())
    }

    /// Skips a word, a sign or a quoted text. A quote or a comment that is never closed takes all the rest.
    fn skip_token(&mut self, has_escapes: bool) {
        let length = match self.0 {
            [b'e' | b'E', b'\'', rest @ ..] => escaped_length(rest).map(|it| it + 2),
            [b'\'', rest @ ..] if has_escapes => escaped_length(rest).map(|it| it + 1),
            [quote @ (b'\'' | b'"'), rest @ ..] => {
                rest.iter().position(|it| it == quote).map(|it| it + 2)
            }
            [b'/', b'*', ..] => None,
            [b'$', rest @ ..] => {
                let in_tag = |it: &&u8| it.is_ascii_alphanumeric() || matches!(it, b'_' | 128..);
                match self.0.split_at_checked(rest.iter().take_while(in_tag).count() + 2) {
                    Some((tag @ [.., b'$'], body)) => {
                        let ends = |it: &[u8]| it[0] == b'$' && it == tag;
                        body.windows(tag.len()).position(ends).map(|it| it + 2 * tag.len())
                    }
                    _ => Some(1),
                }
            }
            _ => Some({ *self }.word().len().max(1)),
        };
        self.0 = &self.0[length.unwrap_or(self.0.len())..];
    }

    fn name_or_all(&mut self) -> Option<Option<Vec<u8>>> {
        if self.take("all") { Some(None) } else { self.name().map(Some) }
    }

    fn name(&mut self) -> Option<Vec<u8>> {
        let mut name = self.word().to_ascii_lowercase();
        let is_bare = !name.is_empty();
        while !is_bare && let [b'"', quoted @ ..] = self.0 {
            let end = quoted.iter().position(|&byte| byte == b'"')?;
            // Two quotes in a row stand for one.
            let is_doubled = quoted.get(end + 1) == Some(&b'"');
            name.extend(&quoted[..end + usize::from(is_doubled)]);
            self.0 = &quoted[end + 1..];
        }
        (!name.is_empty()).then_some(name)
    }

    /// Reads an optional key word, which may also be the name that ends the statement.
    fn skip_unless_last(&mut self, word: &str) {
        let mut ahead = *self;
        if ahead.take(word) && !ahead.at_end() {
            *self = ahead;
        }
    }

    fn take_sign(&mut self, sign: u8) -> bool {
        self.skip_blanks();
        self.0.strip_prefix(&[sign]).map(|rest| self.0 = rest).is_some()
    }

    fn begin(&mut self, tag: &'static str) -> Kind {
        const MODES: [&str; 7] = [
            "isolation level serializable",
            "isolation level repeatable read",
            "isolation level read committed",
            "read write",
            "read only",
            "deferrable",
            "not deferrable",
        ];
        let mut plain = true;
        while !self.at_end() {
            if !plain && self.0[0] == b',' {
                self.0 = &self.0[1..];
            }
            if !MODES.iter().any(|mode| self.take(mode)) {
                return Kind::OtherBegin;
            }
            plain = false;
        }
        Kind::Control(Control::Begin { tag, plain })
    }

    /// Reads what may follow COMMIT or ROLLBACK, and says whether it chains.
    fn ending(&mut self) -> Option<bool> {
        self.skip_noise();
        let chain = !self.take("and no chain") && self.take("and chain");
        self.at_end().then_some(chain)
    }

    fn skip_noise(&mut self) {
        let _ = self.take("work") || self.take("transaction");
    }

    /// Reads all of these words, or none.
    fn take(&mut self, phrase: &str) -> bool {
        let mut ahead = *self;
        let found =
            phrase.split(' ').all(|word| ahead.word().eq_ignore_ascii_case(word.as_bytes()));
        if found {
            *self = ahead;
        }
        found
    }

    fn word(&mut self) -> &'a [u8] {
        self.skip_blanks();
        let in_word = |&&it: &&u8| it.is_ascii_alphanumeric() || matches!(it, b'_' | b'$' | 128..);
        let (word, rest) = self.0.split_at(self.0.iter().take_while(in_word).count());
        self.0 = rest;
        word
    }

    fn at_end(&mut self) -> bool {
        self.skip_blanks();
        matches!(self.0, [] | [b';', ..])
    }

    /// It errs towards no. What looks like a comment may be none, behind a semicolon that may be quoted.
    fn is_last(&self) -> bool {
        let (first, rest) = self.0.split_at(self.0.iter().take_while(|&&it| it != b';').count());
        if rest.iter().all(|it| *it == b';' || it.is_ascii_whitespace()) {
            return true;
        }
        let mut words = *self;
        while words.0.len() > rest.len() && !words.at_end() {
            words.skip_token(false);
        }
        let ends_there = words.0.len() == rest.len() && !first.contains(&b'\\');
        words.skip_empty_statements();
        ends_there && words.0.is_empty()
    }

    fn skip_empty_statements(&mut self) {
        while self.at_end() && !self.0.is_empty() {
            self.0 = &self.0[1..];
        }
    }

    /// Stops at a comment that never ends, so that PostgreSQL gets to complain about it.
    fn skip_blanks(&mut self) {
        loop {
            self.0 = self.0.trim_ascii_start();
            let length = match self.0 {
                [b'-', b'-', ..] => self.0.iter().take_while(|it| !b"\n\r".contains(it)).count(),
                [b'/', b'*', ..] if let Some(length) = comment_length(self.0) => length,
                _ => return,
            };
            self.0 = &self.0[length..];
        }
    }
}

/// The length of what follows `E'`, with the closing quote.
fn escaped_length(text: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        at += match text.get(at..)? {
            [b'\\', ..] | [b'\'', b'\'', ..] => 2,
            [b'\'', ..] => return Some(at + 1),
            _ => 1,
        };
    }
}

fn comment_length(text: &[u8]) -> Option<usize> {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 {
        (depth, at) = match text.get(at..at + 2)? {
            b"/*" => (depth + 1, at + 2),
            b"*/" => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    Some(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_words_decide_the_kind() {
        let begin = |tag, plain| Kind::Control(Control::Begin { tag, plain });
        let commit = |chain| Kind::Control(Control::Commit { chain });
        let cases = [
            ("BEGIN", begin("BEGIN", true)),
            (" /* a /* b */ */ begin -- c\n work;; ", begin("BEGIN", true)),
            ("start transaction read only, read write", begin("START TRANSACTION", false)),
            ("BEGIN ISOLATION LEVEL SERIALIZABLE", begin("BEGIN", false)),
            ("BEGIN READ ONLY NOT DEFERRABLE", begin("BEGIN", false)),
            ("BEGIN ISOLATION LEVEL READ UNCOMMITTED", Kind::OtherBegin),
            ("BEGIN READ ONLY,", Kind::OtherBegin),
            ("BEGIN , READ ONLY", Kind::OtherBegin),
            ("BEGIN /* open", Kind::OtherBegin),
            ("BEGIN; SELECT 1", Kind::OtherBegin),
            ("beginning", Kind::Other),
            ("END TRANSACTION AND CHAIN", commit(true)),
            ("commit and no chain;", commit(false)),
            ("COMMIT PREPARED 'a'", Kind::Other),
            ("COMMIT; SELECT 1", Kind::Other),
            ("ROLLBACK WORK TO a", Kind::Other),
            ("SET a = 1; -- b", Kind::Setting),
            ("SET a = 'b'; -- c", Kind::Setting),
            ("SET a = $$; --$$; SELECT 1", Kind::Other),
            ("SET a = 1 /* ; -- */; SELECT 1", Kind::Other),
            (r"SET a = '\'; --'; SELECT 1", Kind::Other),
            ("SET a = 1; SELECT 1", Kind::Other),
            (";COPY t FROM STDIN", Kind::Copy),
            ("(select 1)", Kind::Select),
            ("; -- nothing", Kind::Empty),
        ];
        for (text, kind) in cases {
            assert_eq!(Head::of(text.as_bytes()).alone(), kind, "{text}");
        }
        assert_eq!(Head::of(b"ROLLBACK; BEGIN").rest_at, Some(10));
    }

    #[test]
    fn housekeeping_is_recognized_only_in_full() {
        use Housekeeping::*;
        let name = |it: &str| Some(it.as_bytes().to_vec());
        let cases = [
            ("/* ping */;", Some((Empty, None))),
            ("SAVEPOINT \"s;1\";DEALLOCATE a", Some((Savepoint, Some(16)))),
            ("release savepoint", Some((Release, None))),
            ("ROLLBACK WORK TO SAVEPOINT a;", Some((RollbackTo, None))),
            ("DEALLOCATE PREPARE \"A\"\"b\"", Some((Deallocate(name("A\"b")), None))),
            ("DEALLOCATE Prepare", Some((Deallocate(name("prepare")), None))),
            ("CLOSE ALL", Some((Close(None), None))),
            ("ROLLBACK", None),
            ("SAVEPOINT a b", None),
            ("SAVEPOINT \"a", None),
        ];
        for (text, expected) in cases {
            assert_eq!(Housekeeping::first(text.as_bytes()), expected, "{text}");
        }
    }

    #[test]
    fn nothing_that_reads_or_writes_passes_for_a_reset() {
        let resets = [
            "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;",
            "ROLLBACK; SET a = 'b; DELETE FROM t'; DISCARD ALL",
        ];
        let others = [
            "SELECT pg_advisory_unlock_all() FROM t",
            "RESET ALL; DELETE FROM t",
            "SET a = E'\\''; DELETE FROM t; --'",
            "SET a = $$'$$; DELETE FROM t; --'",
            "SET a = 1 /* ' */; DELETE FROM t; --'",
            "COMMIT AND CHAIN",
            "; -- ping",
        ];
        resets.iter().for_each(|it| assert!(only_resets(it.as_bytes()), "{it}"));
        others.iter().for_each(|it| assert!(!only_resets(it.as_bytes()), "{it}"));
    }

    #[test]
    fn an_ending_is_found_behind_other_statements_only_if_their_bounds_are_sure() {
        let cases = [
            ("; BEGIN;; SELECT ';'; END", 2, Some("END")),
            ("SELECT; COMMIT; SELECT", 1, Some("COMMIT; SELECT")),
            ("SELECT; ROLLBACK;", 1, Some("ROLLBACK;")),
            ("SELECT; ROLLBACK; SELECT", 1, None),
            ("SELECT; SELECT; COMMIT", 1, None),
            ("SELECT; COMMIT", 2, None),
            (r"SELECT '\'; COMMIT; --'; SELECT", 1, None),
            ("CREATE PROCEDURE p() BEGIN ATOMIC SELECT; END; SELECT", 1, None),
        ];
        for (text, count, rest) in cases {
            assert_eq!(ending_after(text.as_bytes(), count).map(|at| &text[at..]), rest, "{text}");
        }
    }

    #[test]
    fn an_ending_counts_only_outside_quotes_and_comments() {
        let last_ending =
            |text: &[u8], has_escapes| kinds(text, has_escapes).filter_map(Kind::ending).last();
        for quoted in ["'#'", "\"#\"", r"E'a''\'#'", "$$#$$", "$a$ $$ # $a$", "/*#*/", "--#\n"] {
            let sql = format!("SELECT a$b$, $1, {}", quoted.replace('#', "; ROLLBACK;"));
            assert_eq!(last_ending(sql.as_bytes(), false), None, "{sql}");
            let sql = format!("{sql}; COMMIT AND CHAIN; {sql}; SELECT $");
            assert_eq!(
                last_ending(sql.as_bytes(), false),
                Some(Control::Commit { chain: true }),
                "{sql}"
            );
            (0..sql.len()).for_each(|end| _ = last_ending(&sql.as_bytes()[..end], true));
        }
    }
}
