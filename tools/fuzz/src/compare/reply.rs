//! What a server answers, less what may rightly differ between two servers.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{ErrorFields, Message};

use super::case::Batch;

/// Each database numbers its users' objects from here on, in its own way.
const FIRST_NORMAL_OID: u32 = 16384;

/// Marks a statement of the grammar that writes several rows, in whatever order they lie.
const IN_ANY_ORDER: &str = "/* in any order */";

/// The fields of an error or a notice, by the protocol's letters.
type Fields = BTreeMap<char, String>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply {
    /// A message without contents, by its name.
    Bare(&'static str),
    Parameters(Vec<u32>),
    Columns(Vec<String>),
    Notice(Fields),
    Row(String),
    Complete(String),
    Error(Fields),
    Setting(String, String),
    Ready(char),
    /// The connection closed, or no answer came.
    Lost(String),
}

impl Reply {
    pub fn of(message: &Message) -> Result<Self> {
        Ok(match message {
            Message::ParseComplete => Self::Bare("ParseComplete"),
            Message::BindComplete => Self::Bare("BindComplete"),
            Message::NoData => Self::Bare("NoData"),
            Message::PortalSuspended => Self::Bare("PortalSuspended"),
            Message::EmptyQueryResponse => Self::Bare("EmptyQueryResponse"),
            Message::CopyOutResponse(_) => Self::Bare("CopyOutResponse"),
            Message::CopyDone => Self::Bare("CopyDone"),
            Message::CopyData(body) => Self::Row(body.data().escape_ascii().to_string()),
            Message::ParameterDescription(body) => Self::Parameters(
                body.parameters().map(|oid| Ok(oid.min(FIRST_NORMAL_OID))).collect()?,
            ),
            Message::RowDescription(body) => {
                let columns = body.fields().map(|it| {
                    let [table, kind] = [it.table_oid(), it.type_oid()].map(|oid| oid.min(FIRST_NORMAL_OID));
                    let (name, column, format) = (it.name(), it.column_id(), it.format());
                    let (size, modifier) = (it.type_size(), it.type_modifier());
                    Ok(format!("{name} from {table}.{column} type {kind}({modifier}) size {size} format {format}"))
                });
                Self::Columns(columns.collect()?)
            }
            Message::DataRow(body) => {
                let quoted = |range: std::ops::Range<_>| {
                    format!("'{}'", body.buffer()[range].escape_ascii())
                };
                let values = body.ranges().map(|range| Ok(range.map_or("NULL".into(), quoted)));
                Self::Row(values.collect::<Vec<_>>()?.join(", "))
            }
            Message::CommandComplete(body) => Self::Complete(body.tag()?.into()),
            Message::NoticeResponse(body) => Self::Notice(read_fields(body.fields())?),
            Message::ErrorResponse(body) => Self::Error(read_fields(body.fields())?),
            Message::ParameterStatus(body) => {
                Self::Setting(body.name()?.into(), body.value()?.into())
            }
            Message::ReadyForQuery(body) => Self::Ready(body.status().into()),
            _ => bail!("a message came that nothing had asked for"),
        })
    }

    /// Returns the code of an error.
    pub fn sqlstate(&self) -> Option<&str> {
        let Self::Error(fields) = self else { return None };
        Some(fields.get(&'C').map_or("any", String::as_str))
    }
}

/// Leaves out the place in the server's source, except for the routine by which drivers know that
/// they must prepare a statement again.
fn read_fields(fields: ErrorFields) -> Result<Fields> {
    let fields = fields.map(|it| {
        Ok((char::from(it.type_()), String::from_utf8_lossy(it.value_bytes()).into_owned()))
    });
    let matters = |(letter, value): &(char, String)| {
        Ok(!matches!(letter, 'F' | 'L' | 'R') || value == "RevalidateCachedQuery")
    };
    Ok(fields.filter(matters).collect()?)
}

/// Removes from the replies to `batch` whatever depends on the order in which rows lie.
pub fn without_row_order(mut replies: Vec<Reply>, batch: &Batch) -> Vec<Reply> {
    let mentions = |words: &str| batch.statements.iter().any(|sql| sql.contains(words));
    let is_last = |reply: &Reply| matches!(reply, Reply::Complete(_) | Reply::Error(_));
    let mut kept = Vec::new();
    for statement in replies.split_inclusive_mut(is_last) {
        match statement {
            [earlier @ .., Reply::Complete(tag)]
                if tag.starts_with("UPDATE") || tag.starts_with("DELETE") =>
            {
                let rows = earlier.iter().filter(|it| matches!(it, Reply::Row(_))).count();
                let notices = earlier.iter().filter(|it| matches!(it, Reply::Notice(_))).count();
                if rows > 1 || notices > 1 {
                    earlier.sort();
                }
            }
            [earlier @ .., Reply::Error(fields)] => {
                // This is how a foreign key's action names the table whose rows it changes.
                let is_cascade = fields.get(&'W').is_some_and(|context| context.contains(" ONLY "));
                if is_cascade || mentions(IN_ANY_ORDER) {
                    // Any of the rows may have been the first to fail, each in its own way.
                    if fields.get(&'C').is_some_and(|code| is_about_a_row(code)) {
                        kept.extend(
                            earlier.iter().filter(|it| !matches!(it, Reply::Notice(_))).cloned(),
                        );
                        kept.push(Reply::Error(Fields::new()));
                        continue;
                    }
                } else if fields.get(&'M').is_some_and(|it| details_a_place(it)) {
                    fields.remove(&'D');
                }
            }
            _ => {}
        }
        kept.extend_from_slice(statement);
    }
    kept
}

/// Removes what a Bind has answered just before a bad value. A custom plan finds that at the Bind and a generic
/// one at the Execute, and which a statement gets depends on how often its backend has run it.
pub fn without_choice_of_plan(replies: Vec<Reply>) -> Vec<Reply> {
    let mut kept = Vec::new();
    for reply in replies {
        if reply.sqlstate().is_some_and(|it| it.starts_with("22"))
            && let [before @ .., Reply::Bare("BindComplete")]
            | [
                before @ ..,
                Reply::Bare("BindComplete"),
                Reply::Columns(_) | Reply::Bare("NoData"),
            ] = &kept[..]
        {
            kept.truncate(before.len());
        }
        kept.push(reply);
    }
    kept
}

/// Whether the error is a bad value, a violated constraint or policy, or a trigger's refusal.
fn is_about_a_row(sqlstate: &str) -> bool {
    ["22", "23", "42501", "54000", "P0001"].iter().any(|class| sqlstate.starts_with(class))
}

/// Whether the detail of an error with this message depends on where rows lie.
fn details_a_place(message: &str) -> bool {
    ["could not create unique", "index row size"].iter().any(|start| message.starts_with(start))
}
