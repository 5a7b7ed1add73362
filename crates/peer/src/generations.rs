//! Tells a member that it has run somewhere else since it last ran on this disk.
//!
//! A disk that stays behind when its member moves still matches the witness that stays with it.
//! But the member starts as a suspect in its new place, and each such start begins a higher
//! *generation*. Members pass on the highest that they know of each other whenever they connect.
//!
//! A machine that is saved with its memory runs on, and may be resumed later without any start. So
//! the generation also rises by one every few seconds while the log grows, and the others are told.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use interlock_writeset::{MemberId, codec};
use parking_lot::Mutex;

use crate::shared::Shared;

/// A machine that goes back by less than this may not be noticed. Each step costs two flushes.
const ADVANCE_EVERY: Duration = Duration::from_secs(5);

/// For notes that carry a [`Known`].
const CHANNEL: u8 = 0xff;

/// Past this many members, the one whose generation is the oldest is forgotten.
const MEMBERS_KNOWN_MAX: usize = 64;

pub const SUPERSEDED: &str = "this member has run on another disk since it last ran on this one";

pub type Known = BTreeMap<MemberId, u64>;

pub struct Generations {
    id: MemberId,
    /// Without it nothing is kept or compared.
    path: Option<PathBuf>,
    known: Mutex<Known>,
    /// A generation of this member that is higher than its own.
    successor: Mutex<Option<u64>>,
    /// Held while the file is written. `known` is not, so that a slow disk delays no greeting.
    saving: Mutex<()>,
    /// What this process last wrote there.
    saved: Mutex<Known>,
}

/// What another member's greeting has shown.
#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    Nothing,
    /// It should be saved.
    News,
    /// This member may have forgotten what it promised, and must not hear the other.
    Superseded,
}

impl Generations {
    /// A file that cannot be read knows nothing, which at worst makes this member a suspect.
    pub fn load(id: MemberId, path: Option<PathBuf>) -> Self {
        let known = path.as_ref().and_then(|path| codec::decode(&fs::read(path).ok()?).ok());
        let known = Mutex::new(known.unwrap_or_default());
        Self {
            id,
            path,
            known,
            successor: Mutex::default(),
            saving: Mutex::default(),
            saved: Mutex::default(),
        }
    }

    /// Call when the member starts as a suspect, before it says anything. The clock only spares
    /// a member with an old or empty disk a second start.
    pub fn begin_next(&self) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let next = self.known.lock().get(&self.id).map_or(0, |own| own.saturating_add(1));
        self.known.lock().insert(self.id, next.max(now));
        self.save()
    }

    /// Begins the next generation of a running member. Nobody learns of it before it is saved, or a
    /// crash would look like going back in time.
    fn advance(&self) -> io::Result<()> {
        let _saving = self.saving.lock();
        let mut known = self.known();
        let next =
            *known.entry(self.id).and_modify(|own| *own = own.saturating_add(1)).or_insert(1);
        self.write(&known)?;
        self.known.lock().insert(self.id, next);
        Ok(())
    }

    pub fn known(&self) -> Known {
        self.path.as_ref().map(|_| self.known.lock().clone()).unwrap_or_default()
    }

    pub fn hear(&self, others: &Known) -> Heard {
        let (mut known, mut heard) = (self.known.lock(), Heard::Nothing);
        for (&member, &generation) in others.iter().filter(|_| self.path.is_some()) {
            if Some(&generation) <= known.get(&member) {
                continue;
            } else if member == self.id {
                *self.successor.lock() = Some(generation);
                return Heard::Superseded;
            }
            known.insert(member, generation);
            heard = Heard::News;
            if known.len() > MEMBERS_KNOWN_MAX {
                let others = known.iter().filter(|(member, _)| **member != self.id);
                let oldest = others.min_by_key(|(_, generation)| **generation).map(|it| *it.0);
                oldest.and_then(|member| known.remove(&member));
            }
        }
        heard
    }

    /// If this member is superseded, has it `distrust` its log, so that its next start begins a
    /// generation after its successor's.
    pub fn give_way(&self, distrust: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let Some(successor) = *self.successor.lock() else { return Ok(()) };
        distrust()?;
        self.known.lock().insert(self.id, successor);
        self.save()
    }

    pub fn has_saved(&self, member: MemberId, generation: u64) -> bool {
        self.saved.lock().get(&member) >= Some(&generation)
    }

    pub fn save(&self) -> io::Result<()> {
        let _saving = self.saving.lock();
        let known = self.known();
        let is_saved = *self.saved.lock() == known;
        if is_saved { Ok(()) } else { self.write(&known) }
    }

    fn write(&self, known: &Known) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let (draft, bytes) = (path.with_extension("new"), codec::encode(known));
        let fill = |mut file: File| {
            file.write_all(&bytes)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_all()
        };
        match File::create(&draft).and_then(fill) {
            // Suspects wait for this. The file has its block, and in any usual group fits in one sector.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                fill(File::options().write(true).open(path)?)?;
            }
            drafted => drafted.and_then(|()| fs::rename(draft, path))?,
        }
        path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())?;
        self.saved.lock().clone_from(known);
        Ok(())
    }
}

/// Advances this member's generation while its log grows, and tells the others.
pub async fn announce(shared: Arc<Shared>) {
    let mut last_index = shared.last_index.load(Relaxed);
    while shared.storage.generations.path.is_some() {
        tokio::time::sleep(ADVANCE_EVERY).await;
        let now = shared.last_index.load(Relaxed);
        if std::mem::replace(&mut last_index, now) == now || shared.network.linked().is_empty() {
            continue;
        }
        let generations = shared.storage.generations.clone();
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || generations.advance()).await {
            let known = codec::encode(&shared.storage.generations.known());
            shared.network.tell(None, CHANNEL, &known.into());
        }
    }
}

/// Takes in what the others announce.
pub async fn listen(shared: Arc<Shared>) {
    let mut notes = shared.network.listen(CHANNEL);
    while let Some((_, note)) = notes.recv().await {
        let Ok(known) = codec::decode(&note) else { continue };
        let generations = shared.storage.generations.clone();
        match generations.hear(&known) {
            Heard::Nothing => {}
            Heard::News => drop(tokio::task::spawn_blocking(move || generations.save()).await),
            Heard::Superseded => shared.fail(SUPERSEDED.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_whose_clock_is_behind_gives_way_only_once() {
        let place = tempfile::tempdir().unwrap();
        let start = || {
            let it = Generations::load(MemberId(1), Some(place.path().join("generations")));
            it.begin_next().map(|()| it).unwrap()
        };
        let (first, heard) = (start(), Known::from([(MemberId(1), 1 << 62), (MemberId(2), 5)]));
        assert_eq!(first.hear(&heard), Heard::Superseded);
        first.give_way(|| Ok(())).unwrap();
        let second = start();
        assert_eq!([(); 2].map(|()| second.hear(&heard)), [Heard::News, Heard::Nothing]);
    }
}
