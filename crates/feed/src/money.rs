//! Writes `money` as a consumer's locale does. It is recorded as the C locale writes it.

use serde::{Deserialize, Serialize};

/// Where the text of a value has amounts. Each container is followed by the shapes of what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape(pub Vec<Step>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Money,
    /// Anything that holds no money.
    Other,
    Array,
    Range,
    Multirange,
    /// The shapes of this many fields follow.
    Record(u16),
}

/// Writes an amount that is given in a currency's smallest unit.
pub type Write<'a> = &'a mut dyn FnMut(i64) -> String;

impl Shape {
    pub fn has_money(&self) -> bool {
        self.0.contains(&Step::Money)
    }

    /// Nothing, if the text does not have this shape.
    pub fn rewrite(&self, text: &str, write: Write) -> Option<String> {
        rewrite(&self.0, text, write)
    }
}

fn rewrite(steps: &[Step], text: &str, write: Write) -> Option<String> {
    let (step, inner) = steps.split_first()?;
    match *step {
        Step::Other => Some(text.into()),
        Step::Money => {
            let digits = text.chars().filter(|it| it.is_ascii_digit() || *it == '-');
            String::from_iter(digits).parse().ok().map(write)
        }
        Step::Array => {
            let (bounds, elements) = text.split_at(text.find('{')?);
            Some(bounds.to_owned() + &ARRAY.rewrite(elements, std::iter::repeat(inner), write)?)
        }
        Step::Range if text == "empty" => Some(text.into()),
        Step::Range => RANGE.rewrite(text, std::iter::repeat(inner), write),
        Step::Multirange => {
            let ranges = text.strip_prefix('{')?.strip_suffix('}')?;
            Some(format!("{{{}}}", RANGE.rewrite(ranges, std::iter::repeat(inner), write)?))
        }
        Step::Record(_) => {
            RECORD.rewrite(text, std::iter::successors(Some(inner), |it| after(it)), write)
        }
    }
}

/// What follows the first shape of these.
fn after(steps: &[Step]) -> Option<&[Step]> {
    let (step, rest) = steps.split_first()?;
    let count = match *step {
        Step::Money | Step::Other => 0,
        Step::Array | Step::Range | Step::Multirange => 1,
        Step::Record(fields) => fields,
    };
    (0..count).try_fold(rest, |rest, _| after(rest))
}

/// How PostgreSQL writes one kind of container.
struct Syntax {
    punctuation: &'static str,
    /// What stands before a quote within quotes.
    quote_escape: char,
    null: &'static str,
}

const ARRAY: Syntax = Syntax { punctuation: "{},", quote_escape: '\\', null: "NULL" };
const RECORD: Syntax = Syntax { punctuation: "(),", quote_escape: '"', null: "" };
const RANGE: Syntax = Syntax { punctuation: "()[],", quote_escape: '"', null: "" };

impl Syntax {
    /// Each comma goes on to the next of the `shapes`.
    fn rewrite<'a>(
        &self,
        mut text: &str,
        mut shapes: impl Iterator<Item = &'a [Step]>,
        write: Write,
    ) -> Option<String> {
        let (mut out, mut shape) = (String::new(), shapes.next()?);
        while let Some(first) = text.chars().next() {
            if self.punctuation.contains(first) {
                shape = if first == ',' { shapes.next()? } else { shape };
                out.push(first);
                text = &text[1..];
            } else if first == '"' {
                let (item, rest) = unquote(&text[1..])?;
                self.put(&rewrite(shape, &item, write)?, &mut out);
                text = rest;
            } else {
                let (item, rest) = text.split_at(text.find(|it| self.punctuation.contains(it))?);
                match item == self.null {
                    true => out += item,
                    false => self.put(&rewrite(shape, item, write)?, &mut out),
                }
                text = rest;
            }
        }
        Some(out)
    }

    fn put(&self, item: &str, out: &mut String) {
        let is_special = |it| self.punctuation.contains(it) || "\"\\ \t\n\r\x0b\x0c".contains(it);
        if !(item.is_empty() || item.eq_ignore_ascii_case(self.null) || item.contains(is_special)) {
            return out.push_str(item);
        }
        out.push('"');
        for letter in item.chars() {
            out.extend(match letter {
                '"' => Some(self.quote_escape),
                '\\' => Some('\\'),
                _ => None,
            });
            out.push(letter);
        }
        out.push('"');
    }
}

/// Reads up to the closing quote, and returns what follows it too.
fn unquote(text: &str) -> Option<(String, &str)> {
    let (mut item, mut letters) = (String::new(), text.chars());
    loop {
        match letters.next()? {
            '"' if !letters.as_str().starts_with('"') => return Some((item, letters.as_str())),
            '"' | '\\' => item.push(letters.next()?),
            letter => item.push(letter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Step::*;
    use super::*;

    fn in_french(steps: &[Step], text: &str) -> Option<String> {
        Shape(steps.into()).rewrite(text, &mut |it| format!("{},{:02} $", it / 100, it.abs() % 100))
    }

    #[test]
    fn amounts_are_rewritten_wherever_they_are_and_nothing_else_is() {
        let cases: [(&[Step], _, _); 6] = [
            (&[Money], "-$1,234.05", "-1234,05 $"),
            (&[Array, Money], "[0:1]={$1.00,NULL}", r#"[0:1]={"1,00 $",NULL}"#),
            (&[Range, Money], r#"(,"$1,000.00")"#, r#"(,"1000,00 $")"#),
            (
                &[Multirange, Money],
                "{[$1.00,$2.00),[$3.00,)}",
                r#"{["1,00 $","2,00 $"),["3,00 $",)}"#,
            ),
            (
                &[Record(4), Other, Array, Money, Other, Money],
                r#"("a ""$1.00"" \\",{$2.00},,$3.00)"#,
                r#"("a ""$1.00"" \\","{""2,00 $""}",,"3,00 $")"#,
            ),
            (&[Array, Record(2), Other, Money], r#"{"(\"\",$1.00)"}"#, r#"{"(\"\",\"1,00 $\")"}"#),
        ];
        for (steps, recorded, expected) in cases {
            assert_eq!(in_french(steps, recorded).as_deref(), Some(expected));
        }
    }

    #[test]
    fn a_text_of_another_shape_is_not_guessed_at() {
        assert_eq!(in_french(&[Array, Money], "$1.00"), None);
        assert_eq!(in_french(&[Record(1), Money], "($1.00,$2.00)"), None);
    }
}
