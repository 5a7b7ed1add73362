//! A machine's memory, as far as it outlasts a process: the file that holds the log's witness.

use std::io;
use std::sync::Arc;

use interlock_logstore::File;
use parking_lot::Mutex;

use crate::MemoryDisk;

#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    bytes: Vec<u8>,
    /// The process is being killed, and writes nothing once this disk has done its last operation.
    dies_with: Option<MemoryDisk>,
}

impl Memory {
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    pub fn die_with(&self, disk: Option<MemoryDisk>) {
        self.0.lock().dies_with = disk;
    }
}

impl File for Memory {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().bytes.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (state, offset) = (self.0.lock(), offset as usize);
        let bytes = state.bytes.get(offset..offset + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert_eq!(offset, 0, "a witness is written whole");
        let mut state = self.0.lock();
        if !state.dies_with.as_ref().is_some_and(MemoryDisk::has_failed) {
            bytes.clone_into(&mut state.bytes);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(())
    }
}
