//! Tells how much this backend has had to read from the disk.

use pgrx::pg_sys;

/// The backend's counts at one moment.
#[derive(Clone, Copy)]
pub struct DiskReads {
    buffer_misses: i64,
    /// Of 512 bytes.
    sectors: i64,
}

impl DiskReads {
    pub const NONE: Self = Self { buffer_misses: 0, sectors: 0 };

    /// How many pages it has missed in PostgreSQL's buffers since. That costs no system call.
    pub fn buffer_misses_since(self) -> i64 {
        // SAFETY: a plain global.
        unsafe { pg_sys::pgBufferUsage.shared_blks_read - self.buffer_misses }
    }

    /// Moves on to the present, and returns how many bytes came from the disk meanwhile.
    pub fn advance(&mut self) -> i64 {
        let misses = self.buffer_misses_since();
        if misses == 0 {
            return 0;
        }
        self.buffer_misses += misses;
        // A miss in PostgreSQL's buffers may still be a hit in the kernel's, so the kernel is asked.
        // SAFETY: zeroes are a valid record, and the call writes only to it.
        let sectors = unsafe {
            let mut usage = std::mem::zeroed::<libc::rusage>();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            usage.ru_inblock
        };
        512 * (sectors - std::mem::replace(&mut self.sectors, sectors))
    }
}
