//! Taking back what an `init` or a `join` has left that did not end well.
//!
//! Each first writes its settings as a draft, and last gives them their name. So no member runs on half
//! of a set-up, and a draft shows that the credentials beside it were never used.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::invitation::CREDENTIALS;
use super::keys::AUTHORITY_KEY;
use crate::Config;
use crate::error::{Context, Error, Result};
use crate::storage::data_dir::{DataDir, lock_within};
use crate::storage::files;

/// The programs of a command that was interrupted are killed, but one may be stuck on a slow disk.
const STRAGGLER_WAIT_MAX: Duration = Duration::from_secs(30);

pub(super) struct Unfinished<'a> {
    settings: &'a Path,
    _lock: File,
}

impl<'a> Unfinished<'a> {
    /// Keeps any other command from setting up a member in the directory of `settings`.
    pub fn lock(settings: &'a Path) -> Result<Self> {
        let dir = settings.parent().unwrap_or(settings);
        let lock = File::open(dir).on("open", dir)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { settings, _lock: lock }),
            Err(TryLockError::Error(error)) => Err(error).on("lock", dir),
            Err(TryLockError::WouldBlock) => {
                Err(Error::Refused(format!("another command is using \"{}\"", dir.display())))
            }
        }
    }

    pub fn draft(&self, is_founder: bool) -> PathBuf {
        self.settings.with_extension(if is_founder { "unfinished-init" } else { "unfinished-join" })
    }

    /// The draft goes last, so this may be interrupted too.
    pub fn take_back(&self) -> Result<()> {
        for is_founder in [true, false] {
            let draft = self.draft(is_founder);
            if !draft.exists() || self.settings.exists() {
                continue;
            }
            // The directory of a member that joins may have been its own before.
            if is_founder
                && let Ok(config) = Config::load(&draft)
                && DataDir::visit(&config).is_ok_and(|dir| dir.is_own_and_unused())
            {
                drop(lock_within(&config.data_dir, STRAGGLER_WAIT_MAX)?);
                DataDir::reserve(&config)?.empty()?;
            }
            for name in CREDENTIALS.into_iter().chain(is_founder.then_some(AUTHORITY_KEY)) {
                files::remove(&draft.with_file_name(name))?;
            }
            files::remove(&draft)?;
        }
        Ok(())
    }
}
