//! The receiving side of a state transfer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use interlock_peer::transfer::{ASK_AGAIN, Extent, Files, Need, Pace, Step, View, Willingness};
use interlock_peer::{Index, Peer};
use interlock_replicator::{checkpoint_index, tell_absence};
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::download::{Figures, download};
use super::incoming::{Incoming, Progress};
use super::turn::Turn;
use super::{Offer, longer_log};
use crate::config::Size;
use crate::error::{Error, Result, failed};
use crate::group::peer_rpc::{
    self, GREETING_WAIT_MAX, Request, SLOW_LINK_WAIT_MAX, receive, within,
};
use crate::member::Member;
use crate::postgres::wal::{self, Finding};
use crate::postgres::{HighWater, gaps};
use crate::storage::bad_blocks;
use crate::storage::data_dir::{CERTIFIER, PG};
use crate::storage::files::in_background;
use crate::{State, Transfer};

/// A search that has lasted this long says in the status and the log what the others answer.
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);

/// How long the others have to show a better database than a copy that an operator accepts.
const LAST_CALL_WAIT_MAX: Duration = Duration::from_secs(10);

/// Each offer costs its donor a checkpoint, and none helps a full log until the job that fills it has ended.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub const OVERFLOWED: &str = "the disk is full, and the log cannot hold what this member lacks";

const SHOW_EVERY: Duration = Duration::from_millis(100);

/// Looks at the data directory. It reads the whole checkpoint, so call it in the background.
pub fn examine(member: &Member) -> Result<Files> {
    let dir = &member.dir;
    let database = &dir.path(PG);
    let high_water = HighWater::read(&member.config, database);
    let gap_bytes = gaps::allowed_bytes(&member.config);
    let inspect = || wal::inspect(&dir.path(""), high_water, gap_bytes);
    let finding = bad_blocks::try_reading(dir, inspect)?.inspect_err(|it| tracing::warn!("{it}"));
    if let Ok(Finding::EndsEarly(end)) = finding {
        tracing::warn!("PostgreSQL's WAL cannot be read past {end}, but its data has got further");
    }
    // A block that cannot be read may hide just that.
    let ends_early = matches!(finding, Ok(Finding::EndsEarly(_)) | Err(_));
    // Gaps are forgotten below, and what they have shown must not be.
    if gaps::has_lost_page(database) || ends_early && !gaps::load(database)?.is_empty() {
        tracing::warn!("the database depends on WAL that is lost");
        dir.distrust_database()?;
    }
    // Its tables and its WAL are then of different times, as in a torn copy.
    let is_copy = ends_early || dir.database_is_a_copy()?;
    let is_sealed = is_copy && !ends_early && dir.database_is_sealed()?;
    if is_copy && !is_sealed {
        wal::remove_doubts(database)?;
        gaps::forget(database)?;
    } else if let (Ok(Finding::Unproven(end)), Some(bytes)) = (&finding, gap_bytes) {
        gaps::add(database, end, bytes)?;
    }
    Ok(Files {
        has_database: dir.has_database(),
        is_copy,
        is_sealed,
        checkpoint: checkpoint_index(&dir.path(CERTIFIER)),
    })
}

pub async fn accept_copy(member: &Member) -> Result<()> {
    let peer = member.peer()?;
    let View { needs_state, others, .. } = view(&peer).await?;
    let is_held_back = member.recipient.lock().need(false) == Some(Need::MayBeTorn);
    let refusal = match needs_state {
        true => "the group's log does not reach back to this member, so its database is of no use",
        false if is_held_back => {
            let answers = others.into_iter().map(|it| ask(peer.clone(), it, LAST_CALL_WAIT_MAX));
            if let Some((id, _)) = join_all(answers).await.into_iter().find(|it| gives_hope(it.1)) {
                return Err(Error::Refused(format!(
                    "member {id} has a sound database, which this one will fetch once the group has \
                     a leader; see what `interlock status` says that it waits for"
                )));
            }
            tracing::warn!("using a copy that may be torn, on the operator's word");
            // The log goes first, since the command cannot be repeated once the database is in use.
            peer.accept_copy().await.map_err(failed("accept the copy"))?;
            member.recipient.lock().accept_copy();
            return Ok(());
        }
        false => "this member is not holding back a copy of a database",
    };
    Err(Error::Refused(refusal.into()))
}

/// Returns once `pg` holds a database to start PostgreSQL on. `failure` says what was last wrong
/// with the one that is there.
pub async fn secure_database(
    member: &Member,
    peer: &Peer,
    files: Files,
    failure: &str,
) -> Result<()> {
    let base = view(peer).await?.base;
    member.recipient.lock().examine(files, base);
    while let Step::Fetch { donor, offer_wait_max, takes_halted } =
        search(member, peer, failure).await?
    {
        let has_overflowed = peer.status().borrow().has_overflowed;
        let is_only_behind = member.recipient.lock().holds_state() && !has_overflowed;
        if is_only_behind && longer_log::find(member, peer).await {
            continue;
        }
        let request = if takes_halted { Request::OfferEvenIfHalted } else { Request::Offer };
        let fetch_in_turn = async {
            let Some(_turn) = Turn::wait(member, peer, donor).await? else { return Ok(false) };
            fetch(member, peer, donor, request, offer_wait_max).await
        };
        match fetch_in_turn.await {
            Ok(true) => {}
            Ok(false) if has_overflowed => sleep(OFFER_AGAIN_AFTER).await,
            Ok(false) => sleep(ASK_AGAIN).await,
            Err(error) => {
                member.recipient.lock().donor_failed(donor);
                let reason = format!("the transfer from member {donor} failed: {error}");
                return Err(Error::Failed(reason));
            }
        }
    }
    Ok(())
}

async fn view(peer: &Peer) -> Result<View> {
    peer.transfer_view().await.map_err(failed("look at the log"))
}

/// Asks the others for as long as the core wants, and returns its `Use` or its `Fetch`.
async fn search(member: &Member, peer: &Peer, failure: &str) -> Result<Step> {
    if let Some(Progress { donor, bytes_done, .. }) = Progress::load(&member.dir) {
        let seconds = bytes_done as f64 / member.config.replication.transfer_rate.0 as f64;
        member.recipient.lock().resume_from(donor, Duration::from_secs_f64(seconds));
    }
    let started = Instant::now();
    let mut questions = JoinSet::new();
    loop {
        let view = view(peer).await?;
        let (step, need) = {
            let mut recipient = member.recipient.lock();
            let step = recipient.step(started.elapsed(), &view);
            peer.set_holds_state(recipient.holds_state());
            (step, recipient.need(view.needs_state))
        };
        let Some(need) = need.filter(|_| step != Step::Use) else { return Ok(step) };
        member.postgres.lives.forget();
        tell_absence(peer, &view);
        let mut reason = match need {
            Need::Behind if peer.status().borrow().has_overflowed => OVERFLOWED.to_owned(),
            _ => describe(need, failure).to_owned(),
        };
        if !matches!(step, Step::Fetch { .. }) && started.elapsed() >= EXPLAIN_AFTER {
            reason += &explain_wait(member, need);
        }
        member.enter(State::Transferring, &reason);
        match step {
            Step::Ask(candidate) => {
                drop(questions.spawn(ask(peer.clone(), candidate, SLOW_LINK_WAIT_MAX)))
            }
            Step::Wait if questions.is_empty() => sleep(ASK_AGAIN).await,
            Step::Wait => {
                if let Ok(Some(Ok((from, answer)))) =
                    timeout(ASK_AGAIN, questions.join_next()).await
                {
                    member.recipient.lock().answered(started.elapsed(), from, answer);
                }
            }
            Step::Use | Step::Fetch { .. } => return Ok(step),
        }
    }
}

fn describe(need: Need, failure: &str) -> &str {
    match need {
        Need::Missing => "this member has no database",
        Need::Behind => "the group's log does not reach back to this member",
        Need::MayBeTorn => {
            "the database here is a copy that was taken without a shutdown, or lost its files' times, \
             or has lost part of its files or its WAL"
        }
        Need::BadCheckpoint => "the certifier's checkpoint is corrupt, or lies before the log",
        Need::Failed | Need::Forked => failure,
    }
}

fn explain_wait(member: &Member, need: Need) -> String {
    let mut text = "; waiting for a donor".to_owned();
    let mut has_hope = false;
    for (id, answer) in member.recipient.lock().answers() {
        has_hope |= gives_hope(answer);
        let words = match answer {
            None => "does not answer",
            Some(Willingness::Unable) => "has no working database that goes with the log",
            Some(Willingness::Halted) => "is halted until the group decides on a commit",
            Some(Willingness::Later) => "is not up to date",
            Some(Willingness::Busy) => "is giving to another",
            Some(Willingness::Willing | Willingness::LastResort | Willingness::Replica) => continue,
        };
        text += &format!(", member {id} {words}");
    }
    if need == Need::MayBeTorn && !has_hope {
        text += "; if no member will have a better database, and nothing wrote to this one while it \
                 was copied, run `interlock accept-copy`";
    }
    if need == Need::Behind && !has_hope {
        text += "; if no member will have a database again, this one's may be the best that is \
                 left: stop all members, and run `interlock recover` with it as the only survivor";
    }
    text
}

async fn ask(
    peer: Peer,
    candidate: MemberId,
    wait_max: Duration,
) -> (MemberId, Option<Willingness>) {
    let answer = async {
        receive(&mut peer_rpc::begin_patiently(&peer, candidate, Request::Willingness).await?).await
    };
    let log = |error: &Error| tracing::debug!("no answer from member {candidate}: {error}");
    (candidate, within(wait_max, answer).await.inspect_err(log).ok())
}

/// Whether a member that answers so has a database that it may yet give.
fn gives_hope(answer: Option<Willingness>) -> bool {
    answer.is_some_and(|answer| answer != Willingness::Unable)
}

/// Replaces the database with the donor's. Returns false if this donor was passed over.
async fn fetch(
    member: &Member,
    peer: &Peer,
    donor: MemberId,
    request: Request,
    offer_wait_max: Duration,
) -> Result<bool> {
    let started = Instant::now();
    let mut stream =
        within(SLOW_LINK_WAIT_MAX, peer_rpc::begin_patiently(peer, donor, request)).await?;
    let Some(offer) = within(offer_wait_max, receive::<Option<Offer>>(&mut stream)).await? else {
        return Ok(false);
    };
    let (its, own) = (offer.postgres_major, member.postgres.major());
    if its != own {
        return Err(Error::Refused(format!(
            "the group runs PostgreSQL {its}, and this member {own}; install Interlock for {its}, \
             and start it without a database and with INTERLOCK_POSTGRES_VERSION={its}"
        )));
    }
    let (index, view) = (offer.base.index, view(peer).await?);
    if !member.recipient.lock().accept_offer((index, offer.base.term), &view) {
        member.recipient.lock().donor_failed(donor);
        if peer.status().borrow().has_overflowed {
            let advice = "an open job fills the log; if the group cannot end it, make room here";
            member.enter(State::Transferring, &format!("{OVERFLOWED}; {advice}"));
        }
        return Ok(false);
    }
    peer.set_holds_state(false);
    tell_absence(peer, &view);
    tracing::info!("receiving the database from member {donor}");

    // A log that reaches the checkpoint is kept. Either way, new entries pile up during the copy.
    let restart_log = async |base| peer.install(base).await.map_err(failed("restart the log"));
    // The checkpoint may need the log's room. After a crash the old one lies before the log.
    if peer.status().borrow().is_full {
        restart_log(offer.base.clone()).await?;
        if is_spared(member, peer, index).await {
            peer.release(index);
        }
    }
    // From here on a crash leaves no database, so the next start comes back here.
    let (dir, lock) = (member.dir.clone(), member.incoming.clone().lock_owned().await);
    let open = move || Incoming::open(dir, donor, &offer.checkpoint, lock);
    let incoming = Arc::new(in_background(open).await?);
    restart_log(offer.base).await?;

    let (rate, figures) = (member.config.replication.transfer_rate.0, Arc::default());
    let label = tokio::select! {
        label = download((peer, donor), stream, &incoming, rate, &figures) => label?,
        () = show_progress(member, donor, &figures) => unreachable!("it never ends"),
        never = release_once_spared(member, peer, index) => match never {},
        left = find_faster_donor(member, peer, donor, &figures) => return left.map(|()| false),
    };
    in_background(move || incoming.finish(&label)).await?;
    peer.release(index);

    let Figures { extent, file_bytes, wal_bytes } = *figures.lock();
    let [size, sent, wal] = [extent.total, file_bytes, wal_bytes].map(|it| Size(it).rounded());
    let took = started.elapsed();
    tracing::info!(
        "received {size} from member {donor} in {took:.1?}, of which {sent} had to be sent, and \
         {wal} of WAL"
    );
    let files = Files { has_database: true, checkpoint: Some(index), ..Files::default() };
    member.recipient.lock().examine(files, index);
    Ok(true)
}

async fn release_once_spared(member: &Member, peer: &Peer, index: Index) -> Infallible {
    while !is_spared(member, peer, index).await {
        sleep(ASK_AGAIN).await;
    }
    peer.release(index);
    std::future::pending().await
}

/// Whether more voters than any minority have a database, and the log as far as `index`. Until then only
/// the donor may have some commits too, and it may lose them before the copy is whole.
async fn is_spared(member: &Member, peer: &Peer, index: Index) -> bool {
    let voters = peer.status().borrow().voters.clone();
    let statuses = member.group().await.into_iter().filter_map(|it| it.status);
    let holders = statuses.filter(|it| it.replication.is_some() && it.log.readable >= index);
    let holders = holders.filter(|it| voters.contains(&it.id)).count();
    // Half will do, but those who can afford it wait for a majority.
    let is_short = !member.dir.has_room_for_database() || peer.room().bytes == 0;
    2 * holders + usize::from(is_short) > voters.len()
}

async fn show_progress(member: &Member, donor: MemberId, figures: &Mutex<Figures>) {
    // What was there from the start says nothing about the speed.
    let mut start = (Instant::now(), Extent::default());
    loop {
        let Figures { extent, file_bytes, .. } = *figures.lock();
        if start.1.total == 0 {
            start = (Instant::now(), extent);
        }
        let Extent { done, total } = extent;
        let gained = done.saturating_sub(start.1.done).max(1);
        let left = start.0.elapsed().as_secs_f64() * (total - done) as f64 / gained as f64;
        member.show_transfer(Transfer {
            donor,
            bytes_done: done,
            bytes_total: total,
            bytes_received: file_bytes,
            seconds_left: (done > 0).then_some(left.ceil() as u64),
        });
        sleep(SHOW_EVERY).await;
    }
}

/// Returns once the core would rather start over with another donor.
async fn find_faster_donor(
    member: &Member,
    peer: &Peer,
    donor: MemberId,
    figures: &Mutex<Figures>,
) -> Result<()> {
    let started = Instant::now();
    let mut pace = Pace::new(member.config.replication.transfer_rate.0);
    loop {
        sleep(SHOW_EVERY).await;
        let view = view(peer).await?;
        tell_absence(peer, &view);
        let extent = figures.lock().extent;
        if !pace.is_slow(started.elapsed(), extent) {
            continue;
        }
        let others = view.others.into_iter().filter(|&other| other != donor);
        let answers =
            join_all(others.map(|other| ask(peer.clone(), other, GREETING_WAIT_MAX))).await;
        if member.recipient.lock().leaves(donor, &pace, &answers) {
            let rate = Size(pace.rate()).rounded();
            tracing::warn!("leaving member {donor}, which gives only {rate} a second");
            return Ok(());
        }
    }
}
