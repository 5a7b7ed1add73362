//! Which statements have the time of their analysis built in, and so are not shared among clients.

const CLOCK_WORDS: [&[u8]; 4] = [b"now", b"today", b"tomorrow", b"yesterday"];

/// Whether a literal in `source` may stand for the time at which it is analyzed. It errs towards yes.
pub fn may_read_the_clock(source: &[u8]) -> bool {
    // What a backslash means depends on a setting.
    may_have_literal(source)
        && (has_clock_literal(source, false)
            || source.contains(&b'\\') && has_clock_literal(source, true))
}

/// Whether `source` has a quote, or a dollar sign that does not start a parameter.
pub fn may_have_literal(source: &[u8]) -> bool {
    source.contains(&b'\'') || source.windows(2).any(|it| it[0] == b'$' && !it[1].is_ascii_digit())
}

fn has_clock_literal(mut rest: &[u8], always_escapes: bool) -> bool {
    let mut literal = Vec::new();
    loop {
        literal.clear();
        rest = match skip_blanks(rest) {
            [] => return false,
            // Any sign can be its escape.
            [b'u' | b'U', b'&', b'\'', ..] => return true,
            [b'e' | b'E', b'\'', rest @ ..] => read_quoted(rest, true, &mut literal),
            [b'\'', rest @ ..] => read_quoted(rest, always_escapes, &mut literal),
            [b'"', rest @ ..] => split_at_text(rest, b"\"").1,
            all @ [b'$', rest @ ..] => {
                let length = count(rest, is_in_name);
                if rest.get(length) == Some(&b'$') && !rest[0].is_ascii_digit() {
                    let (tag, rest) = all.split_at(length + 2);
                    let (body, rest) = split_at_text(rest, tag);
                    literal.extend_from_slice(body);
                    rest
                } else {
                    rest
                }
            }
            all @ [first, ..] if is_in_name(*first) && !first.is_ascii_digit() => {
                &all[count(all, |it| is_in_name(it) || it == b'$')..]
            }
            [_, rest @ ..] => rest,
        };
        if has_clock_word(&literal) {
            return true;
        }
    }
}

/// Whether this text, read as a time, may stand for the present.
/// Within an array, a range or a row, quotes and backslashes may stand between a word's letters.
pub fn has_clock_word(literal: &[u8]) -> bool {
    let is_at = |at: usize, word: &[u8]| {
        let mut rest = literal[at..].iter();
        let mut next_letter = || rest.find(|it| !b"\\\"".contains(it)).map(u8::to_ascii_lowercase);
        word.iter().all(|&letter| next_letter() == Some(letter))
            && !rest.next().is_some_and(u8::is_ascii_alphabetic)
    };
    let is_letter = |at: usize| literal[at].is_ascii_alphabetic();
    (0..literal.len())
        .filter(|&at| is_letter(at) && (at == 0 || !is_letter(at - 1)))
        .any(|at| CLOCK_WORDS.iter().any(|word| is_at(at, word)))
}

/// Reads from behind an opening quote to the end of the last part, and returns what follows.
fn read_quoted<'a>(mut rest: &'a [u8], escapes: bool, literal: &mut Vec<u8>) -> &'a [u8] {
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return rest,
            [b'\'', b'\'', rest @ ..] => (b'\'', rest),
            [b'\'', after @ ..] => match skip_blanks(after) {
                [b'\'', more @ ..] => {
                    rest = more;
                    continue;
                }
                after => return after,
            },
            [b'\\', rest @ ..] if escapes => unescape(rest),
            [byte, rest @ ..] => (*byte, rest),
        };
        literal.push(byte);
    }
}

/// Reads what follows a backslash. Only the lowest byte of a number counts, and controls become blanks.
fn unescape(text: &[u8]) -> (u8, &[u8]) {
    let (radix, digits_max, rest) = match text {
        [b'0'..=b'7', ..] => (8, 3, text),
        [b'x', rest @ ..] => (16, 2, rest),
        [b'u', rest @ ..] => (16, 4, rest),
        [b'U', rest @ ..] => (16, 8, rest),
        [b'b' | b'f' | b'n' | b'r' | b't' | b'v', rest @ ..] => return (b' ', rest),
        [byte, rest @ ..] => return (*byte, rest),
        [] => return (b' ', text),
    };
    let digits = rest.iter().take(digits_max).map_while(|&it| char::from(it).to_digit(radix));
    let (value, length) = digits.fold((0, 0), |(sum, length), it| (sum * radix + it, length + 1));
    (value as u8, &rest[length..])
}

/// Skips comments too.
fn skip_blanks(mut rest: &[u8]) -> &[u8] {
    let mut depth = 0_usize;
    loop {
        (rest, depth) = match rest {
            [b'/', b'*', rest @ ..] => (rest, depth + 1),
            [b'*', b'/', rest @ ..] if depth > 0 => (rest, depth - 1),
            [byte, rest @ ..] if depth > 0 || byte.is_ascii_whitespace() => (rest, depth),
            [b'-', b'-', ..] => (&rest[count(rest, |it| !b"\n\r".contains(&it))..], 0),
            _ => return rest,
        };
    }
}

/// What comes before the first `text`, and what comes after it.
fn split_at_text<'a>(all: &'a [u8], text: &[u8]) -> (&'a [u8], &'a [u8]) {
    let at = all.windows(text.len()).position(|it| it == text);
    at.map_or((all, &[]), |at| (&all[..at], &all[at + text.len()..]))
}

fn count(text: &[u8], is_wanted: impl Fn(u8) -> bool) -> usize {
    text.iter().take_while(|&&it| is_wanted(it)).count()
}

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_literal_reads_the_clock_while_parsing() {
        for text in ["' Now'::timestamp", "'[now,)'::tstzrange", "$$today$$::date", "'now()'"] {
            assert!(may_read_the_clock(text.as_bytes()), "{text}");
        }
        for text in ["now(), 'nowhere'", "today = $1", "'a', now(), 'b'"] {
            assert!(!may_read_the_clock(text.as_bytes()), "{text}");
        }
    }

    #[test]
    fn a_word_is_found_however_it_is_spelled() {
        let spellings = [
            r"E'\x6eow'",
            r"'\156ow'",
            r"e'\u006e\U0000006fw'",
            r"E'\nno\w\n'",
            "U&'!006eow' UESCAPE '!'",
            "'n' -- it's\n 'ow'",
            r#"'[n"o"\w,)'"#,
            "$a$now$a$",
        ];
        let distractions = ["", "/* /* */ ' */", "-- '\n", "\"'\"", "$b$'$b$,", r"E'\'',", "a$$, "];
        for (spelling, before) in spellings.iter().flat_map(|it| distractions.map(|by| (it, by))) {
            let text = format!("SELECT $1, {before} {spelling}");
            assert!(may_read_the_clock(text.as_bytes()), "{text}");
            // A text may end anywhere.
            (0..text.len()).for_each(|end| _ = may_read_the_clock(&text.as_bytes()[..end]));
            assert!(!may_read_the_clock(format!("{before} 'a', now()").as_bytes()), "{before}");
        }
    }
}
