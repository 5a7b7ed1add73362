//! A disk in memory that keeps no more than was promised: a power cut drops or tears any write
//! that was not flushed, and undoes any recent changes to the directory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use interlock_logstore::{Disk, File};
use parking_lot::{Mutex, MutexGuard};

use crate::Dice;

#[derive(Clone, Default)]
struct Content {
    visible: Vec<u8>,
    /// Each unflushed write's offset, with the bytes it replaced.
    unflushed: Vec<(usize, Vec<u8>)>,
    flushed_bytes: usize,
}

type Names = BTreeMap<String, usize>;

#[derive(Clone, Default)]
struct State {
    contents: Vec<Content>,
    names: Names,
    /// The directory before each change since it was last flushed.
    earlier_names: Vec<Names>,
    /// After this many more changes and flushes, all fail.
    operations_left: Option<u64>,
    ignores_flushes: bool,
    tampered_with: bool,
}

#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

struct MemoryFile(MemoryDisk, usize);

impl MemoryDisk {
    /// A disk that reports flushes it has not made.
    pub fn lying() -> Self {
        Self(Arc::new(Mutex::new(State { ignores_flushes: true, ..State::default() })))
    }

    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Makes the disk fail part of the way through what comes next, or work again.
    pub fn fail_after(&self, operations: Option<u64>) {
        self.0.lock().operations_left = operations;
    }

    pub fn is_failing(&self) -> bool {
        self.0.lock().operations_left.is_some()
    }

    pub fn has_failed(&self) -> bool {
        self.0.lock().operations_left == Some(0)
    }

    /// Whether it may hold damage that no crash explains.
    pub fn was_tampered_with(&self) -> bool {
        let state = self.0.lock();
        state.tampered_with || state.ignores_flushes
    }

    pub fn cut_power(&self, dice: &mut Dice) {
        let mut state = self.0.lock();
        let earlier = std::mem::take(&mut state.earlier_names);
        if let Some(names) = earlier.get(dice.below(earlier.len() + 1)) {
            state.names = names.clone();
        }
        for content in state.contents.iter_mut().filter(|content| !content.unflushed.is_empty()) {
            while let Some((offset, old)) = content.unflushed.pop() {
                let cut = dice.below(old.len() + 1);
                let (from, to) = dice.pick(&[(0, 0), (0, old.len()), (0, cut), (cut, old.len())]);
                content.visible[offset + from..offset + to].copy_from_slice(&old[from..to]);
            }
            if dice.percent(30) {
                let size = dice.within(content.flushed_bytes as u64..=content.visible.len() as u64);
                content.visible.truncate(size as usize);
            }
            content.flushed_bytes = content.visible.len();
        }
    }

    /// Changes a file behind the back of whoever wrote it.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        state.tampered_with = true;
        let number = state.names[name];
        let content = &mut state.contents[number];
        change(&mut content.visible);
        (content.unflushed, content.flushed_bytes) = (Vec::new(), content.visible.len());
    }

    /// The log's segments, oldest first.
    pub fn segments(&self) -> Vec<String> {
        self.0.lock().names.keys().filter(|name| name.ends_with(".log")).cloned().collect()
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        if let Some(left) = &mut state.operations_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(state)
    }

    fn change_names(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.operate()?;
        let before = state.names.clone();
        state.earlier_names.push(before);
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let state = self.0.lock();
        let size = |number: usize| state.contents[number].visible.len() as u64;
        Ok(state.names.iter().map(|(name, &number)| (name.clone(), size(number))).collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.change_names()?;
        let number = state.contents.len();
        state.contents.push(Content::default());
        state.names.insert(name.into(), number);
        Ok(Box::new(MemoryFile(self.clone(), number)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let number = *self.0.lock().names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile(self.clone(), number)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change_names()?;
        let number = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), number);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(self.change_names()?.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.operate()?.earlier_names.clear();
        Ok(())
    }
}

impl File for MemoryFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.0.lock().contents[self.1].visible.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (state, offset) = (self.0.0.lock(), offset as usize);
        let bytes = state.contents[self.1].visible.get(offset..offset + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.0.operate()?;
        let content = &mut state.contents[self.1];
        let range = offset as usize..offset as usize + bytes.len();
        content.visible.resize(content.visible.len().max(range.end), 0);
        content.unflushed.push((range.start, content.visible[range.clone()].to_vec()));
        content.visible[range].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.operate()?;
        if !state.ignores_flushes {
            let content = &mut state.contents[self.1];
            content.unflushed.clear();
            content.flushed_bytes = content.visible.len();
        }
        Ok(())
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(())
    }
}
