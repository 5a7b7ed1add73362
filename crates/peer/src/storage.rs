//! The threads that touch the disk, and what is done about damage.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io};

use interlock_consensus::{Membership, RecoveryOrder};
use interlock_logstore::{
    Continuity, Directory, Entry, Evidence, File, Limits, Log, LogError, Opened, Repair,
    SegmentSet, Write,
};
use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;

use crate::driver::Event;
use crate::gauge::Gauge;
use crate::generations::Generations;
use crate::shared::Shared;
use crate::{Index, PeerConfig, offline, witness};

/// The upkeep thread is woken each time this much has been written.
const UPKEEP_EVERY_BYTES: usize = 256 << 10;

/// With less room than this, a log keeps nothing for others and prepares no segment.
const AMPLE_ROOM_BYTES: u64 = 20 << 20;

/// Well within the time after which a full log makes its member fetch a database.
const MEASURE_EVERY: Duration = Duration::from_millis(500);

/// Old entries are read back at this pace, which gets through 80 GB in a day.
const SCRUB_BYTES: usize = 1 << 20;
const SCRUB_EVERY: Duration = Duration::from_secs(1);
const SCRUB_REST: Duration = Duration::from_secs(10);

/// Hands whatever has gathered to one thread, all at once.
pub struct Mailbox<T> {
    /// `None` once closed.
    items: Mutex<Option<Vec<T>>>,
    filled: Condvar,
}

impl<T> Mailbox<T> {
    fn new() -> Self {
        Self { items: Mutex::new(Some(Vec::new())), filled: Condvar::new() }
    }

    fn put(&self, fill: impl FnOnce(&mut Vec<T>)) {
        self.items.lock().as_mut().map(fill);
        self.filled.notify_one();
    }

    fn take(&self) -> Option<Vec<T>> {
        let mut items = self.items.lock();
        self.filled.wait_while(&mut items, |items| items.as_ref().is_some_and(Vec::is_empty));
        items.as_mut().map(std::mem::take)
    }

    fn close(&self) {
        *self.items.lock() = None;
        self.filled.notify_one();
    }
}

pub struct Storage {
    pub directory: Arc<Directory>,
    pub segment_set: Arc<SegmentSet>,
    pub gauge: Gauge,
    pub continuity: Continuity,
    pub is_witnessed: bool,
    pub is_accepted: bool,
    pub generations: Arc<Generations>,
    /// Only for its lock.
    witness: Option<fs::File>,
    /// The core bounds these.
    writes: Mailbox<Write>,
    upkeep: Mailbox<()>,
    released: AtomicU64,
    /// An entry that is still needed and cannot be read.
    damaged: Mutex<Option<Index>>,
    is_abandoned: AtomicBool,
    never_rolled_back: bool,
    /// The nominal retention, if the real one follows the room on the volume.
    nominal_bytes: Option<u64>,
    pub retention_bytes: AtomicU64,
    pub flushes: AtomicU64,
    pub flush_micros: AtomicU64,
}

impl Storage {
    pub fn open(config: &PeerConfig) -> Result<(Self, Log), LogError> {
        let directory = Arc::new(Directory::lock(&config.log_dir)?);
        let limits = Limits::retaining(config.retention_bytes);
        // What a sole voter loses, nobody can give back.
        let has_others = |left: &_| Membership::committed_in(left).voters.len() != 1;
        let witness = open_witness(config)?;
        let is_new = offline::take_founding(&*directory)? && config.seeds.is_empty();
        let evidence = Evidence {
            member: Some(config.id),
            witness: witness
                .as_ref()
                .map(fs::File::try_clone)
                .transpose()?
                .map(|it| Box::new(it) as _),
            state: config.disk_trust.state,
            never_rolled_back: config.disk_trust.never_rolled_back || is_new,
            receipt: config.disk_trust.receipt_file.as_deref().map(open_receipt).transpose()?,
            secret: rand::random(),
        };
        let Opened { log, repair, continuity, is_witnessed, is_accepted } =
            Log::open_with(directory.clone(), config.group.0, limits, evidence, has_others)?;
        let generations = Generations::load(config.id, config.disk_trust.generations_file.clone());
        if continuity == Continuity::Current {
            tracing::info!("the disk is current, so this member counts in elections and commits");
        } else {
            generations.begin_next()?;
        }
        let last = log.segment_set().outline().last();
        match repair {
            Some(Repair::TornTail) => tracing::info!("dropped a torn write after log entry {last}"),
            Some(Repair::Corruption { segment }) => tracing::warn!(
                "log segment \"{segment}\" is corrupt; what follows entry {last} will be fetched \
                 from the other members"
            ),
            Some(Repair::Shortened) => tracing::warn!(
                "the log has lost its end; what follows entry {last} will be fetched from the \
                 other members"
            ),
            None => {}
        }
        let storage = Self {
            directory,
            segment_set: log.segment_set().clone(),
            gauge: Gauge::new(),
            continuity,
            is_witnessed,
            is_accepted,
            generations: Arc::new(generations),
            witness,
            writes: Mailbox::new(),
            upkeep: Mailbox::new(),
            released: AtomicU64::new(0),
            damaged: Mutex::new(None),
            is_abandoned: AtomicBool::new(false),
            never_rolled_back: config.disk_trust.never_rolled_back,
            nominal_bytes: config.retention_follows_room.then_some(config.retention_bytes),
            retention_bytes: AtomicU64::new(config.retention_bytes),
            flushes: AtomicU64::new(0),
            flush_micros: AtomicU64::new(0),
        };
        storage.update_retention();
        storage.measure_room();
        Ok((storage, log))
    }

    fn measure_room(&self) {
        self.gauge.measure(&self.directory, &self.segment_set);
    }

    /// Fits the retention to the room that the volume has now, unless it is fixed.
    fn update_retention(&self) {
        if let Some(nominal_bytes) = self.nominal_bytes
            && let Some(volume) = self.directory.volume()
        {
            let bytes = volume.retention_bytes(self.segment_set.size_bytes(), nominal_bytes);
            self.retention_bytes.store(bytes, Relaxed);
        }
    }

    pub fn write(&self, writes: Vec<Write>) {
        self.writes.put(|queued| queued.extend(writes));
    }

    pub fn release(&self, index: Index) {
        self.released.fetch_max(index, Relaxed);
        self.wake_upkeep();
    }

    fn wake_upkeep(&self) {
        self.upkeep.put(|calls| calls.resize(1, ()));
    }

    /// Drops the order for a forced recovery once the flushed log shows it carried out. Left
    /// lying, it would strike again after the group has grown.
    fn end_recovery(&self, order: &mut Option<RecoveryOrder>) -> Result<(), LogError> {
        let committed = || Membership::committed_in(&self.segment_set.outline());
        if order.take_if(|order| order.is_spent(&committed())).is_some() {
            offline::remove_order(&*self.directory)?;
        }
        Ok(())
    }

    /// Whether the log would pass for current after a reboot, with nobody to show what it lacks.
    fn answers_for_itself(&self) -> bool {
        self.never_rolled_back
            || Membership::committed_in(&self.segment_set.outline()).voters.len() == 1
    }

    /// The next start is to find an empty log.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    pub fn close(&self) {
        self.writes.close();
        self.upkeep.close();
    }

    /// Once nothing writes any more: leaves a log that the next start can heal, and unlocks it.
    pub fn finish(&self) {
        let has_others = Membership::committed_in(&self.segment_set.outline()).voters.len() > 1;
        let abandoned = self.is_abandoned.load(Relaxed).then_some(0);
        if let Some(index) = abandoned.or(self.damaged.lock().filter(|_| has_others))
            && let Err(error) = self.segment_set.abandon_from(index)
        {
            tracing::error!("could not set the damaged part of the log aside: {error}");
        }
        let distrust = || self.segment_set.abandon_from(Index::MAX).map_err(io::Error::other);
        if let Err(error) = self.generations.give_way(distrust) {
            tracing::error!("could not note that this disk is an old one: {error}");
        }
        let _ = self.witness.as_ref().map(fs::File::unlock);
        self.directory.unlock();
    }
}

fn open_witness(config: &PeerConfig) -> io::Result<Option<fs::File>> {
    let Some(path) = &config.disk_trust.witness_file else { return Ok(None) };
    let explain = |error| io::Error::other(format!("its witness \"{}\": {error}", path.display()));
    witness::open(path).map_err(explain)
}

fn open_receipt(path: &Path) -> io::Result<Box<dyn File>> {
    let file =
        fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    path.parent().map(|dir| fs::File::open(dir)?.sync_all()).transpose()?;
    Ok(Box::new(file))
}

/// The flushing thread. A failed flush is never tried again: the kernel may have dropped the data
/// and would report success the second time.
pub fn write_log(
    shared: &Shared,
    mut log: Log,
    mut order: Option<RecoveryOrder>,
    events: &mpsc::Sender<Event>,
) {
    let storage = &shared.storage;
    let mut bytes = 0;
    let mut pin = None;
    while let Some(writes) = storage.writes.take() {
        if std::mem::replace(&mut pin, storage.segment_set.committed_pin()) != pin {
            log.set_flushes_receipt(storage.answers_for_itself());
        }
        for write in &writes {
            if let Write::Append { entries, .. } = write {
                bytes += entries.iter().map(Entry::weight_bytes).sum::<usize>();
            }
        }
        let (count, started) = (writes.len(), Instant::now());
        if let Err(error) = log.write(writes).and_then(|()| storage.end_recovery(&mut order)) {
            return shared.fail(error.to_string());
        }
        storage.flushes.fetch_add(1, Relaxed);
        storage.flush_micros.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        if bytes >= UPKEEP_EVERY_BYTES {
            bytes = 0;
            // Before the core stops counting these writes against the room.
            storage.measure_room();
            storage.wake_upkeep();
        }
        if events.blocking_send(Event::Flushed(count)).is_err() {
            return;
        }
    }
}

/// The upkeep thread.
pub fn tend_log(shared: &Shared) {
    let storage = &shared.storage;
    let tend = || -> Result<(), LogError> {
        let base = storage.segment_set.base();
        storage.update_retention();
        storage.measure_room();
        let released = storage.released.load(Relaxed);
        let has_worked = match storage.gauge.room().bytes < AMPLE_ROOM_BYTES {
            true => storage.segment_set.trim_oldest(released)?,
            false => storage
                .segment_set
                .tend_retaining(released, storage.retention_bytes.load(Relaxed))?,
        };
        if has_worked {
            storage.wake_upkeep();
        }
        note_trimming(shared, base);

        Ok(())
    };
    while storage.upkeep.take().is_some() {
        if let Err(error) = tend() {
            return shared.fail(error.to_string());
        }
    }
}

/// Others may fill the volume, or make room on it, while nothing is written here.
pub async fn watch_room(shared: Arc<Shared>) {
    loop {
        shared.storage.wake_upkeep();
        tokio::time::sleep(MEASURE_EVERY).await;
    }
}

/// Reads released entries back, so that damage is found before another member depends on them.
pub async fn scrub_log(shared: Arc<Shared>) {
    let mut next = Index::MAX;
    loop {
        if next > shared.storage.released.load(Relaxed) {
            tokio::time::sleep(SCRUB_REST).await;
            next = 0;
        }
        next = next.max(shared.storage.segment_set.base() + 1);
        if next <= shared.storage.released.load(Relaxed) {
            let shared = shared.clone();
            let read = tokio::task::spawn_blocking(move || read_log(&shared, next, SCRUB_BYTES));
            next += read.await.ok().and_then(Result::ok).map_or(0, |it| it.len() as Index);
            tokio::time::sleep(SCRUB_EVERY).await;
        }
    }
}

fn note_trimming(shared: &Shared, base_before: Index) {
    let base = shared.storage.segment_set.base();
    if base > base_before {
        shared.submit(move |node| node.trimmed(base));
    }
}

/// Reads from disk, blocking. Damage among released entries is trimmed away; any other stops the
/// peer, whose next start fetches the entries from the other members.
pub fn read_log(shared: &Shared, from: Index, bytes_max: usize) -> Result<Vec<Entry>, LogError> {
    let storage = &shared.storage;
    let error = match storage.segment_set.read(from, bytes_max) {
        Err(error) if !matches!(error, LogError::Trimmed(_)) => error,
        other => return other,
    };
    if shared.inbox.lock().closed {
        return Err(error);
    }
    if matches!(error, LogError::Corrupt { .. }) {
        let base = storage.segment_set.base();
        let is_gone = storage.segment_set.trim_damage(from, storage.released.load(Relaxed));
        note_trimming(shared, base);
        if is_gone.is_ok_and(|is_gone| is_gone) {
            tracing::warn!("{error}; it was no longer needed here, and has been trimmed");
            return Err(LogError::Trimmed(from));
        }
        *storage.damaged.lock() = Some(from);
        shared.fail(format!("{error}; restart this member to fetch it from the others"));
    } else {
        shared.fail(error.to_string());
    }
    Err(error)
}
