//! Asks a sequence's counter, which is in the lock manager's memory, for values.

use interlock_changes::schema::Name;
use interlock_link::{Draw, Drawn, LockAnswer, LockAsk, ValueBatch, Wish};
use interlock_writeset::Position;
use pgrx::pg_sys::Oid;
use pgrx::{PgRelation, PgSqlErrorCode};

use super::{PATIENCE, Reserved, draws, give_up, names, page, set};
use crate::locks;
use crate::pg::backend::now;
use crate::pg::error::fail_as_postgresql;
use crate::pg::link;

/// Values of the sequence with this name.
#[derive(Clone)]
pub struct Named {
    pub sequence: Name,
    pub batch: ValueBatch,
}

/// The next values: at least one, and up to `count`. `unused` is given back first.
pub fn draw(
    sequence: &PgRelation,
    count: u64,
    mut unused: Option<ValueBatch>,
) -> Result<Named, Reserved> {
    link::require_gateway();
    let (start, mut needs_page) = (now(), false);
    loop {
        let draw = request(sequence, count, needs_page);
        let (seen, name) = (draw.seen, draw.sequence.clone());
        match ask(Draw { unused: unused.take(), ..draw }) {
            Drawn::Batch(batch) => {
                draws::note(sequence.oid(), || (seen, name.clone()));
                return Ok(Named { sequence: name, batch });
            }
            Drawn::Stale if needs_page && now() - start > PATIENCE => give_up(sequence),
            Drawn::Stale => needs_page = true,
            Drawn::Reserved => return Err(Reserved),
            Drawn::Ended => fail_at_end(sequence),
            Drawn::Nothing | Drawn::Closed(..) => unreachable!("values were asked for"),
        }
    }
}

/// Makes a request for values. The counter needs the page only if it has yet to start.
pub fn request(sequence: &PgRelation, count: u64, with_page: bool) -> Draw {
    let (seen, name) = names::committed(sequence);
    let page = with_page.then(|| (page::read(sequence), page::limits(sequence)));
    let wish = Wish::Values(count);
    Draw { sequence: name, wish, seen, page, unused: None }
}

/// Has the counter hand these out again, if nobody has drawn since. A refusal only leaves a gap, and as an
/// error could strike the next statement, which closes the portal of the last.
pub fn give_back(Named { sequence, batch }: Named) {
    locks::try_ask(&LockAsk::Draw(notice(sequence, Wish::Nothing, Some(batch))));
}

/// Likewise for a whole batch, and those that the transaction drew just before it. It raises no error, as in a rollback.
pub fn give_back_unseen(Named { sequence, batch }: Named) {
    locks::tell(&LockAsk::Draw(notice(sequence, Wish::Nothing, Some(batch))));
}

/// Lowers the ceiling to the last value that was handed out, unless somebody draws meanwhile. A schema
/// change ends the counter, and would otherwise leave a gap.
pub fn close(sequence: Oid) {
    let Some((_, name)) = names::try_committed(sequence) else { return };
    if let Drawn::Closed(state, seen) = ask(notice(name.clone(), Wish::Close, None)) {
        set::lower(name, state, seen);
    }
}

fn notice(sequence: Name, wish: Wish, unused: Option<ValueBatch>) -> Draw {
    Draw { sequence, wish, seen: Position::default(), page: None, unused }
}

fn ask(draw: Draw) -> Drawn {
    match locks::ask(&LockAsk::Draw(draw)) {
        LockAnswer::Drawn(drawn) => drawn,
        answer => unreachable!("a draw was answered with {answer:?}"),
    }
}

fn fail_at_end(sequence: &PgRelation) -> ! {
    let limits = page::limits(sequence);
    let (end, value) =
        if limits.increment > 0 { ("maximum", limits.max) } else { ("minimum", limits.min) };
    fail_as_postgresql(
        PgSqlErrorCode::ERRCODE_SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        format!("nextval: reached {end} value of sequence \"{}\" ({value})", sequence.name()),
    )
}
