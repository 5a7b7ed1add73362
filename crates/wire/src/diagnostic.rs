//! ErrorResponse, written and read.

use crate::{Fields, Frame, backend, put_message};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// Ends nothing.
    Notice,
    /// Ends the statement.
    Error,
    /// Ends the connection.
    Fatal,
}

/// An error in PostgreSQL's form.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Diagnostic {
    pub sqlstate: Box<str>,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<&'static str>,
    /// The table that the error is about.
    pub table: Option<String>,
    /// Drivers recognize some errors by the function that raised them.
    pub routine: Option<&'static str>,
}

impl Diagnostic {
    pub fn new(sqlstate: &str, message: impl Into<String>) -> Self {
        let (sqlstate, message) = (sqlstate.into(), message.into());
        Self { sqlstate, message, detail: None, hint: None, table: None, routine: None }
    }

    /// Keeps the code, message and detail of an ErrorResponse.
    pub fn decode(body: &[u8]) -> Self {
        let text = |code| Some(String::from_utf8_lossy(diagnostic_field(body, code)?).into_owned());
        let sqlstate = text(b'C').unwrap_or_else(|| "XX000".to_owned());
        Self { detail: text(b'D'), ..Self::new(&sqlstate, text(b'M').unwrap_or_default()) }
    }

    #[must_use]
    pub fn detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(detail.into()), ..self }
    }

    #[must_use]
    pub fn hint(self, hint: &'static str) -> Self {
        Self { hint: Some(hint), ..self }
    }

    pub fn put(&self, out: &mut Vec<u8>, severity: Severity) {
        let (tag, severity) = match severity {
            Severity::Notice => (backend::NOTICE_RESPONSE, "NOTICE"),
            Severity::Error => (backend::ERROR_RESPONSE, "ERROR"),
            Severity::Fatal => (backend::ERROR_RESPONSE, "FATAL"),
        };
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(&self.sqlstate)),
            (b'M', Some(&self.message)),
            (b'D', self.detail.as_deref()),
            (b'H', self.hint),
            (b't', self.table.as_deref()),
            (b'R', self.routine),
        ];
        let mut body = Vec::new();
        for (code, value) in fields {
            if let Some(value) = value {
                body.push(code);
                body.extend(value.bytes().filter(|&byte| byte != 0));
                body.push(0);
            }
        }
        put_message(out, tag, &[&body, b"\0"]);
    }
}

/// One field of an ErrorResponse or NoticeResponse, such as `b'C'` for the SQLSTATE.
pub fn diagnostic_field(body: &[u8], code: u8) -> Option<&[u8]> {
    let mut fields = Fields(body);
    loop {
        let (found, value) = (fields.byte().ok()?, fields.string().ok()?);
        if found == code {
            return Some(value);
        }
    }
}

/// Copies an ErrorResponse or NoticeResponse, with its position in the query that many characters earlier.
pub fn put_moved_back(out: &mut Vec<u8>, frame: Frame, characters: usize) {
    let (mut fields, mut body) = (Fields(frame.body()), Vec::new());
    while let (Ok(code @ 1..), Ok(value)) = (fields.byte(), fields.string()) {
        let position = str::from_utf8(value).ok().and_then(|it| it.parse::<usize>().ok());
        let moved = position.filter(|_| code == b'P').map(|it| it.saturating_sub(characters));
        body.push(code);
        body.extend(moved.map_or(value.to_vec(), |it| it.to_string().into_bytes()));
        body.push(0);
    }
    put_message(out, frame.tag(), &[&body, b"\0"]);
}
