//! Serves the member's requests about slots, for its replication connections and its own upkeep.

use std::time::{Duration, Instant};

use interlock_changes::slot::Holder;
use interlock_feed::control::{Portion, Request};
use interlock_link::Ask;
use interlock_writeset::{Position, codec};
use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Datum};

use super::read::Reading;
use super::store::View;
use super::{holders, slots};
use crate::data::position;
use crate::data::values::well_formed;
use crate::pg::backend::{Local, argument};
use crate::pg::link;
use crate::pg::settings::require_applier;
use crate::sql_function;

sql_function!("interlock_feed_request", serve);

/// A read ends once it has this much. The gateway holds no more for a slow consumer.
const PORTION_BYTES_MIN: usize = 256 << 10;

/// It also ends after this long. Publications may leave nothing of many commits, and the consumer must
/// still hear from us.
const READ_TIME_MAX: Duration = Duration::from_millis(100);

/// The holder of the command that is under way, other than that of a temporary slot.
static HOLDER: Local<Option<Holder>> = Local::new(None);

/// It is taken out during a read, so that an error drops it.
static READING: Local<Option<Reading>> = Local::new(None);

/// The slot that is being read.
static SLOT: Local<Option<String>> = Local::new(None);

unsafe fn serve(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.feed_request()");
    // SAFETY: the function is strict, and takes one `bytea`.
    let request = well_formed(codec::decode(unsafe { argument(call) }));
    answer(request).into_datum().expect("bytes are never null")
}

fn answer(request: Request) -> Vec<u8> {
    let command_holder = |pid| {
        let holder = holders::new(pid);
        HOLDER.set(Some(holder));
        holder
    };
    match request {
        Request::Identify => {
            // SAFETY: it only reads shared memory.
            let system = unsafe { pg_sys::GetSystemIdentifier() };
            return codec::encode(&(
                system,
                View::newest().end().unwrap_or_else(position::visible),
            ));
        }
        Request::Create { name, plugin, is_temporary, pid } => {
            let holder = command_holder(pid);
            slots::create(&name, &plugin, is_temporary, holder);
            return codec::encode(&position::visible());
        }
        Request::Establish { name, snapshot } => {
            let start = slots::establish(&name, snapshot);
            if slots::find(&name).is_some_and(|it| it.is_temporary) {
                HOLDER.set(None);
            }
            return codec::encode(&start);
        }
        Request::Find { name } => drop(slots::existing(&name, slots::find(&name))),
        Request::Drop { name, waits } => slots::drop(&name, waits),
        Request::Start { name, after, options, money_locale, pid } => {
            let holder = command_holder(pid);
            let reading = Reading::start(name, after, options, holder, Some(money_locale));
            return codec::encode(&keep(reading));
        }
        Request::Read => return read(),
        Request::Confirm(position) => confirm(SLOT.with(|it| it.clone()), position, false),
        Request::Stop(position) => confirm(SLOT.with(Option::take), position, true),
        Request::Reset => {
            READING.set(None);
            HOLDER.with(Option::take).into_iter().for_each(holders::end);
        }
        Request::Tend { retention_bytes } => {
            // A member that is out of touch would take all the others for dead.
            link::ask(&Ask::Synchronize);
            slots::tend(retention_bytes);
        }
        Request::FreeOwn => slots::free_own(),
        Request::Survey => return codec::encode(&slots::survey()),
    }
    Vec::new()
}

/// Keeps a reading for the next request, and returns how far it has got.
fn keep(reading: Reading) -> Position {
    let position = reading.reader.position();
    SLOT.set(Some(reading.name.clone()));
    READING.set(Some(reading));
    position
}

fn read() -> Vec<u8> {
    let (mut reading, mut messages) =
        (READING.with(Option::take).expect("it has started"), Vec::new());
    let began = Instant::now();
    super::or_fail(reading.failure.take().map_or(Ok(()), Err));
    let read = reading.read(&mut messages, |_, messages| {
        messages.len() < PORTION_BYTES_MIN && began.elapsed() < READ_TIME_MAX
    });
    // The consumer gets the commits before a failure, and that with its next read.
    let has_more = read.map_err(|error| reading.failure = Some(error)).unwrap_or(true);
    let position = keep(reading);
    codec::encode(&Portion { messages: &messages, position, has_more })
}

fn confirm(slot: Option<String>, position: Position, releases: bool) {
    slot.inspect(|name| slots::confirm(name, position, releases));
}
