//! Recognizes the libraries that mishandle a commit that fails, by what they send.

use interlock_wire::frontend::{Request, Target};

use super::Conversation;

/// What the client's messages have looked like.
#[derive(Default)]
pub struct Habits {
    /// Its block began with the very text that knex sends.
    begins_like_knex: bool,
    /// And the last message ends it so.
    commits_like_knex: bool,
    /// The last statement's unnamed portal was described, and asked for all its rows, as libpq does.
    executes_like_libpq: bool,
    /// Since the last ReadyForQuery there has been a Flush, and after it at most Closes and a Sync.
    follows_flush: bool,
}

impl Habits {
    /// It may be shown a message more than once.
    pub fn observe(&mut self, request: Request) {
        if !matches!(request, Request::Sync | Request::Close(_)) {
            self.follows_flush = request == Request::Flush;
        }
        self.commits_like_knex =
            self.begins_like_knex && matches!(request, Request::Query { text: b"COMMIT;" });
        match request {
            Request::Query { text } => {
                self.begins_like_knex |= text == b"BEGIN;"
                    || text.starts_with(b"BEGIN TRANSACTION ") && text.ends_with(b";");
            }
            Request::Bind { .. } | Request::Execute { rows_max: 1.., .. } => {
                self.executes_like_libpq = false;
            }
            Request::Describe(Target::Portal(b"")) => self.executes_like_libpq = true,
            _ => {}
        }
    }

    pub fn on_ready(&mut self, is_idle: bool) {
        *self = Self { begins_like_knex: self.begins_like_knex && !is_idle, ..Self::default() };
    }
}

impl Conversation {
    /// knex confirms a sale once its `COMMIT` has any answer. psql sends the same text if that is typed.
    pub fn ignores_commit_errors(&self) -> bool {
        self.habits.commits_like_knex && self.has_begun_like_knex()
    }

    pub(super) fn has_begun_like_knex(&self) -> bool {
        self.habits.begins_like_knex && self.parameters.get(b"application_name") != Some(b"psql")
    }

    /// psycopg 3 takes an error that answers a Sync alone for that Sync's result. It would take the
    /// ReadyForQuery for the next statement's, and so report each success for the statement after it.
    /// No order of replies keeps it in step, so its session is closed after that error.
    ///
    /// Until it has named a statement, it looks like any user of libpq's pipelines. Those are closed
    /// only for an error that PostgreSQL would not have given.
    pub(super) fn is_misled_by_failed_sync(&self, is_ours: bool) -> bool {
        self.habits.follows_flush
            && (self.statements.are_of_psycopg || is_ours && self.habits.executes_like_libpq)
    }
}
