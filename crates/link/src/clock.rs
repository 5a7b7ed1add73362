//! Which statements have the time of their analysis built in, and so are not shared among clients.

/// Whether a literal in `source` may stand for the time at which it is analyzed. It errs towards yes.
pub fn may_read_the_clock(source: &[u8]) -> bool {
    let is_clock = |word: &[u8]| {
        ["now", "today", "tomorrow", "yesterday"]
            .iter()
            .any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
    };
    let mut words = source.split_inclusive(|byte| !byte.is_ascii_alphabetic());
    may_have_literal(source)
        && words.any(|it| it.split_last().is_some_and(|(&end, word)| end != b'(' && is_clock(word)))
}

/// Whether `source` has a quote, or a dollar sign that does not start a parameter.
pub fn may_have_literal(source: &[u8]) -> bool {
    source.contains(&b'\'') || source.windows(2).any(|it| it[0] == b'$' && !it[1].is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_literal_reads_the_clock_while_parsing() {
        for text in ["' Now'::timestamp", "'[now,)'::tstzrange", "$$today$$::date"] {
            assert!(may_read_the_clock(text.as_bytes()), "{text}");
        }
        for text in ["now(), 'nowhere'", "today = $1"] {
            assert!(!may_read_the_clock(text.as_bytes()), "{text}");
        }
    }
}
