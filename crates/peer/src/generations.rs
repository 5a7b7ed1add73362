//! Tells a member that it has run somewhere else since it last ran on this disk.
//!
//! A disk that stays behind when its member moves still matches the witness that stays with it.
//! But the member starts as a suspect in its new place, and each such start begins a higher
//! *generation*. Members pass on the highest that they know of each other whenever they connect.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use interlock_writeset::{MemberId, codec};
use parking_lot::Mutex;

/// Past this many members, the one whose generation is the oldest is forgotten.
const MEMBERS_KNOWN_MAX: usize = 64;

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
        Self { id, path, known, successor: Mutex::default(), saving: Mutex::default() }
    }

    /// Call when the member starts as a suspect, before it says anything. The clock only spares
    /// a member with an old or empty disk a second start.
    pub fn begin_next(&self) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let next = self.known.lock().get(&self.id).map_or(0, |own| own.saturating_add(1));
        self.known.lock().insert(self.id, next.max(now));
        self.save()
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

    pub fn save(&self) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let _saving = self.saving.lock();
        let (draft, bytes) = (path.with_extension("new"), codec::encode(&self.known()));
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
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
