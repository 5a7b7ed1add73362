//! The messages a server sends.

use crate::put_message;

pub const AUTHENTICATION: u8 = b'R';
pub const BACKEND_KEY_DATA: u8 = b'K';
pub const BIND_COMPLETE: u8 = b'2';
pub const CLOSE_COMPLETE: u8 = b'3';
pub const COMMAND_COMPLETE: u8 = b'C';
pub const COPY_BOTH_RESPONSE: u8 = b'W';
pub const COPY_DATA: u8 = b'd';
pub const COPY_DONE: u8 = b'c';
pub const COPY_IN_RESPONSE: u8 = b'G';
pub const DATA_ROW: u8 = b'D';
pub const EMPTY_QUERY_RESPONSE: u8 = b'I';
pub const ERROR_RESPONSE: u8 = b'E';
pub const FUNCTION_CALL_RESPONSE: u8 = b'V';
pub const NEGOTIATE_PROTOCOL_VERSION: u8 = b'v';
pub const NO_DATA: u8 = b'n';
pub const NOTICE_RESPONSE: u8 = b'N';
pub const NOTIFICATION_RESPONSE: u8 = b'A';
pub const PARAMETER_DESCRIPTION: u8 = b't';
pub const PARAMETER_STATUS: u8 = b'S';
pub const PARSE_COMPLETE: u8 = b'1';
pub const PORTAL_SUSPENDED: u8 = b's';
pub const READY_FOR_QUERY: u8 = b'Z';
pub const ROW_DESCRIPTION: u8 = b'T';

/// What ReadyForQuery says about the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Status {
    Idle = b'I',
    InBlock = b'T',
    FailedBlock = b'E',
}

impl Status {
    pub fn decode(body: &[u8]) -> Option<Self> {
        [Self::Idle, Self::InBlock, Self::FailedBlock].into_iter().find(|&it| body == [it as u8])
    }
}

/// A step of logging in.
#[derive(Clone, Copy, Debug)]
pub enum Authentication<'a> {
    Ok,
    Sasl { mechanisms: &'a [&'a str] },
    SaslContinue(&'a str),
    SaslFinal(&'a str),
}

impl Authentication<'_> {
    pub fn put(self, out: &mut Vec<u8>) {
        let list;
        let (code, data, end): (u32, &str, &[u8]) = match self {
            Self::Ok => (0, "", b""),
            Self::Sasl { mechanisms } => {
                list = mechanisms.join("\0");
                (10, &list, b"\0\0")
            }
            Self::SaslContinue(data) => (11, data, b""),
            Self::SaslFinal(data) => (12, data, b""),
        };
        put_message(out, AUTHENTICATION, &[&code.to_be_bytes(), data.as_bytes(), end]);
    }
}

pub fn put_ready_for_query(out: &mut Vec<u8>, status: Status) {
    out.extend_from_slice(&[READY_FOR_QUERY, 0, 0, 0, 5, status as u8]);
}

pub fn put_command_complete(out: &mut Vec<u8>, tag: &str) {
    put_message(out, COMMAND_COMPLETE, &[tag.as_bytes(), b"\0"]);
}

pub fn put_parameter_status(out: &mut Vec<u8>, name: &[u8], value: &[u8]) {
    put_message(out, PARAMETER_STATUS, &[name, b"\0", value, b"\0"]);
}

pub fn put_backend_key_data(out: &mut Vec<u8>, key: crate::startup::CancelKey) {
    put_message(out, BACKEND_KEY_DATA, &[&key.pid.to_be_bytes(), &key.secret.to_be_bytes()]);
}
