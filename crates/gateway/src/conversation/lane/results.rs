//! Turns a lane's result into the replies that PostgreSQL gives to the client's messages.

use interlock_wire::backend::{
    BIND_COMPLETE, CLOSE_COMPLETE, COMMAND_COMPLETE, PARSE_COMPLETE, PORTAL_SUSPENDED,
    ROW_DESCRIPTION,
};
use interlock_wire::{Frame, Violation, put_message};

use super::execution::Messages;
use super::portal::SpentPortal;
use crate::conversation::buffers::Outbox;
use crate::conversation::statements::{Description, Statement, shape_of};

/// The parts of [`Done::messages`](interlock_link::lane::Done::messages).
pub struct Results<'a> {
    parameters: Frame<'a>,
    /// A RowDescription or NoData.
    columns: Frame<'a>,
    rows: &'a [u8],
    pub row_count: u32,
    completion: Frame<'a>,
}

impl<'a> Results<'a> {
    pub fn read(messages: &'a [u8]) -> Option<Self> {
        let mut at = 0;
        let mut next = || {
            let frame = Frame::first(&messages[at..], usize::MAX).ok()??;
            at += frame.bytes().len();
            Some((frame, at))
        };
        let ((parameters, _), _bound, (columns, start)) = (next()?, next()?, next()?);
        let (mut end, mut row_count) = (start, 0);
        loop {
            let (completion, at) = next()?;
            if completion.tag() == COMMAND_COMPLETE {
                let rows = &messages[start..end];
                return Some(Self { parameters, columns, rows, row_count, completion });
            }
            (end, row_count) = (at, row_count + 1);
        }
    }

    /// Whether it has the columns that the client found when it prepared the statement.
    pub fn has_shape_of(&self, statement: &Statement) -> bool {
        match statement.form.get() {
            Some(form) => {
                shape_of(self.columns.body()).ok() == form.returns_rows.then_some(form.shape)
            }
            None => !statement.has_other_columns_than(self.columns.body()),
        }
    }

    /// Whether the Execute takes all the rows. The lane keeps no portal for the rest.
    pub fn is_within_limit_of(&self, messages: Messages) -> bool {
        messages.rows_max == 0 || self.row_count <= messages.rows_max
    }

    pub fn description(&self) -> Description {
        Description::of(self.parameters.body().into(), self.columns.body())
    }

    pub fn portal(&self) -> Option<SpentPortal> {
        (self.columns.tag() == ROW_DESCRIPTION)
            .then(|| SpentPortal::new(self.columns.bytes(), self.completion.body()))
    }

    /// Whether PostgreSQL would stop at the Execute's limit, not knowing that no row is left.
    fn suspends(&self, messages: Messages) -> bool {
        messages.rows_max > 0 && self.row_count == messages.rows_max
    }

    /// If the statement `commits`, whatever a driver could take for success waits for the verdict.
    pub fn put(&self, output: &mut Outbox, messages: Messages, commits: bool) {
        self.put_descriptions(&mut output.bytes, messages);
        if commits {
            output.withhold_rows();
        }
        let out = &mut output.bytes;
        out.extend_from_slice(self.rows);
        let before = out.len();
        if self.suspends(messages) {
            put_message(out, PORTAL_SUSPENDED, &[]);
        } else {
            out.extend_from_slice(self.completion.bytes());
        }
        if messages.closes_portal {
            put_message(out, CLOSE_COMPLETE, &[]);
        }
        if commits {
            output.withhold(output.bytes.len() - before);
        }
    }

    fn put_descriptions(&self, out: &mut Vec<u8>, messages: Messages) {
        if messages.parses {
            put_message(out, PARSE_COMPLETE, &[]);
        }
        if messages.binds_first {
            put_message(out, BIND_COMPLETE, &[]);
        }
        if messages.describes_statement {
            out.extend_from_slice(self.parameters.bytes());
            out.extend_from_slice(self.columns.bytes());
            let _no_data = clear_formats(out, self.columns);
        }
        if !messages.is_query && !messages.binds_first {
            put_message(out, BIND_COMPLETE, &[]);
        }
        if messages.describes_portal || messages.is_query && self.columns.tag() == ROW_DESCRIPTION {
            out.extend_from_slice(self.columns.bytes());
        }
    }
}

/// Makes the portal's description at the end of `out` a statement's, whose columns have no format yet.
fn clear_formats(out: &mut [u8], columns: Frame) -> Result<(), Violation> {
    let mut fields = columns.fields();
    for _ in 0..fields.u16()? {
        fields.string().and_then(|_| fields.take(18))?;
        let end = out.len() - fields.0.len();
        out[end - 2..end].fill(0);
    }
    Ok(())
}
