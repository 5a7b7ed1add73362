//! The rest of a query string, sent behind what has been run of it.
//!
//! That part goes as a comment, from which the backend can tell what the client sent. A semicolon
//! keeps it out of the next statement's text. No client encoding has a line's end within a character.

pub const OPENING: &[u8] = b"-- interlock has run: ";
const CLOSING: &[u8] = b"\n;";
const DASHES: &[u8] = b"--";

fn ends_line(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

/// What to send ahead of `rest`. It is longer than `done` by characters of one byte each.
pub fn preamble(done: &[u8], rest: &[u8]) -> Vec<u8> {
    // A client's own text must not pass for one.
    if done.is_empty() && !rest.starts_with(OPENING) {
        return Vec::new();
    }
    let mut preamble = OPENING.to_vec();
    for byte in done {
        preamble.push(*byte);
        if ends_line(byte) {
            preamble.extend(DASHES);
        }
    }
    preamble.extend(CLOSING);
    preamble
}

/// The client's string, if `sent` begins with a [`preamble`].
pub fn original(sent: &[u8]) -> Option<Vec<u8>> {
    let (mut unread, mut original) = (sent.strip_prefix(OPENING)?, Vec::new());
    loop {
        let end = unread.iter().position(ends_line)?;
        if let Some(rest) = unread[end..].strip_prefix(CLOSING) {
            return Some([&original, &unread[..end], rest].concat());
        }
        original.extend(&unread[..=end]);
        unread = unread[end + 1..].strip_prefix(DASHES)?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_done_comes_back_and_is_never_outside_the_comment() {
        let pieces: [&[u8]; 6] = [b"", b"\n", b"\r", b";", b"--", OPENING];
        let pairs = || pieces.into_iter().flat_map(|a| pieces.map(|b| [a, b].concat()));
        for (done, rest) in pairs().flat_map(|done| pairs().map(move |rest| (done.clone(), rest))) {
            let preamble = preamble(&done, &rest);
            let mut lines = preamble.split(ends_line).rev();
            assert!(matches!(lines.next(), Some(b"" | b";")));
            assert!(lines.all(|line| line.starts_with(DASHES)));
            let sent = [&preamble[..], &rest].concat();
            assert_eq!(original(&sent).unwrap_or(sent), [done, rest].concat());
        }
    }
}
