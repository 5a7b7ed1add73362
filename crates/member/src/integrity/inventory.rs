//! What a member notes while its PostgreSQL runs, so that after a crash it can tell PostgreSQL's
//! writes from those of a tool.
//!
//! A tool leaves a file one of two times. One is the present, which is after the last *heartbeat*.
//! The other is that of its source, which is before the time in the last *inventory*.
//!
//! The member's process writes both. PostgreSQL may go on while that stands still, so the postmaster
//! shows by a *pulse* of its own how long it has run.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use interlock_writeset::codec;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::census::Census;
use super::emptied::Emptied;
use super::extents;
use super::lost_writes::LostWrites;
use super::min_page_lsn::Auditor;
use super::newest_page_seen::{NewestPages, number_of};
use super::provenance::{birth, is_touched, mtime};
use super::tripwires::Tripwires;
use crate::error::{Context, Result};
use crate::postgres::temporary_files::is_temporary;
use crate::postgres::wal::{self, CONTROL_FILE, Control};
use crate::storage::data_dir::PG;
use crate::storage::files::{self, PathMap};

const HEARTBEAT: &str = "heartbeat";
const INVENTORY: &str = "inventory";
const PULSE: &str = "pulse";

/// An inventory of the files whose times lay ahead of the clock when that was last set back.
const TIMES_AHEAD: &str = "times-ahead";

/// What PostgreSQL takes on trust. Its WAL and its control file have checksums of their own.
const WATCHED: [&str; 4] = ["base", "global", "pg_xact", "pg_multixact"];

const BEAT_EVERY: Duration = Duration::from_millis(100);
const INVENTORY_EVERY_MIN: Duration = Duration::from_secs(1);

/// How long PostgreSQL may have gone on after the last heartbeat or pulse. Within that, a file's pages decide.
const SLACK_NANOS: i64 = 2_000_000_000;

/// A power cut may keep a file's time, and lose the heartbeats of this long.
const UNFLUSHED_NANOS: i64 = 60_000_000_000;

/// Times are in nanoseconds since 1970.
#[derive(Default, Serialize, Deserialize)]
struct Inventory {
    /// The inode and the time of birth of the file that this was written to. Each is a new file, so
    /// one that a tool has written over or put back does not match.
    identity: (u64, Option<i64>),
    mount: (String, u64),
    control_mtime: i64,
    mtimes: PathMap<i64>,
}

impl Inventory {
    fn take(root: &Path) -> io::Result<Self> {
        Ok(Self::take_with_files(root)?.0)
    }

    fn take_with_files(root: &Path) -> io::Result<(Self, PathMap<Metadata>)> {
        let control_mtime = mtime(&fs::metadata(root.join(PG).join(CONTROL_FILE))?);
        let files = watched(&root.join(PG))?;
        let mtimes = files.iter().map(|(path, file)| (path.clone(), mtime(file))).collect();
        Ok((Self { mount: mount(root)?, control_mtime, mtimes, ..Self::default() }, files))
    }

    /// A file that a tool has made older since the inventory `then`. If the clock goes back,
    /// PostgreSQL does that too, but leaves it no later `ctime`.
    fn put_back_since(&self, then: &Self, root: &Path) -> Option<PathBuf> {
        let is_put_back = |&(path, time): &(&PathBuf, &i64)| {
            then.mtimes.get(path).is_some_and(|then| time < then)
                && fs::metadata(root.join(PG).join(path)).is_ok_and(|it| is_touched(path, &it))
        };
        self.mtimes.iter().find(is_put_back).map(|(path, _)| path.clone())
    }

    /// Not flushed: an earlier one, or none, only excuses less.
    fn save(&mut self, root: &Path, draft: &str) -> io::Result<()> {
        let draft = root.join(INVENTORY).with_extension(draft);
        let mut file = File::create(&draft)?;
        self.identity = identity(&file.metadata()?);
        file.write_all(&codec::encode(self))?;
        fs::rename(draft, root.join(INVENTORY))
    }

    fn load(root: &Path, name: &str) -> Option<Self> {
        codec::decode(&fs::read(root.join(name)).ok()?).ok()
    }
}

/// Lists a database that is at rest. If that fails, a change of owner only passes for a copy.
pub fn take(root: &Path) {
    let _ = Inventory::take(root).and_then(|mut it| it.save(root, "rest"));
}

/// A file that a tool has put back since the last inventory.
pub fn put_back(root: &Path) -> Option<PathBuf> {
    Inventory::take(root).ok()?.put_back_since(&Inventory::load(root, INVENTORY)?, root)
}

/// Names this boot of the machine, and this mounting of the file system that holds `path`.
fn mount(path: &Path) -> io::Result<(String, u64)> {
    /// `STATX_MNT_ID_UNIQUE`. An older kernel gives an id that it may use again, or none.
    const UNIQUE_MOUNT_ID: u32 = 0x4000;
    let (file, mask) = (File::open(path)?, UNIQUE_MOUNT_ID | libc::STATX_MNT_ID);
    // SAFETY: zeros are valid for every field, and the call writes only to `found`.
    let id = unsafe {
        let mut found: libc::statx = std::mem::zeroed();
        libc::statx(file.as_raw_fd(), c"".as_ptr(), libc::AT_EMPTY_PATH, mask, &mut found);
        found.stx_mnt_id
    };
    Ok((fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default(), id))
}

fn identity(file: &Metadata) -> (u64, Option<i64>) {
    (file.ino(), birth(file))
}

/// Keeps the heartbeat and the inventory until it is dropped.
pub struct Keeper {
    stops: [mpsc::Sender<()>; 3],
    shared: Arc<Shared>,
    put_back: watch::Receiver<Option<PathBuf>>,
    has_recovered: Arc<AtomicBool>,
    pub emptied: Emptied,
}

/// What all of the keeper's threads use.
struct Shared {
    root: PathBuf,
    tripwires: Mutex<Tripwires>,
    lost_writes: LostWrites,
    put_back: watch::Sender<Option<PathBuf>>,
}

impl Shared {
    /// Returns whether any file has been put back, now or before.
    fn report(&self, path: Option<PathBuf>) -> bool {
        self.put_back.send_if_modified(|found| {
            *found = found.take().or(path);
            found.is_some()
        })
    }

    /// A heartbeat would excuse a file that was written before it. It waits only briefly for an inventory.
    fn beat(&self) -> io::Result<()> {
        self.lost_writes.check()?;
        let tripped = self.tripwires.try_lock_for(BEAT_EVERY).and_then(|mut it| it.check().ok()?);
        if self.report(tripped) { Ok(()) } else { beat(&self.root).map(drop) }
    }
}

struct Inspector {
    shared: Arc<Shared>,
    has_recovered: Arc<AtomicBool>,
    follows_pages: bool,
    newest_pages: NewestPages,
    census: Census,
    /// The `mtime` of the control file.
    extents_noted_for: i64,
    last: Inventory,
    due: Instant,
}

impl Inspector {
    fn look_if_due(&mut self, is_last: bool) -> io::Result<()> {
        let control = fs::metadata(self.shared.root.join(PG).join(CONTROL_FILE))?;
        let followed = std::mem::replace(&mut self.follows_pages, self.has_recovered.load(Relaxed));
        let has_news = followed != self.follows_pages || mtime(&control) != self.last.control_mtime;
        if is_last || has_news || Instant::now() >= self.due { self.look() } else { Ok(()) }
    }

    fn look(&mut self) -> io::Result<()> {
        let (began, root) = (Instant::now(), &self.shared.root);
        let database = root.join(PG);
        let control = Control::read(&database);
        let redo = control.as_ref().map(|it| it.redo);
        let (mut next, files) = Inventory::take_with_files(root)?;
        let listing = began.elapsed();
        if self.follows_pages {
            self.shared.lost_writes.follow(&files);
            self.shared.report(self.shared.tripwires.lock().follow(&files).ok().flatten());
            self.shared
                .report(self.newest_pages.look(&database, &next.mtimes, redo).ok().flatten());
        }
        let is_new = |it: &Control| self.follows_pages && it.mtime != self.extents_noted_for;
        if let Some(control) = control.filter(is_new)
            && extents::note(root, &control, &files).is_ok()
        {
            self.extents_noted_for = control.mtime;
        }
        if let Some(redo) = redo.filter(|_| self.follows_pages) {
            self.shared.report(self.census.look(&database, &next.mtimes, redo).ok().flatten());
        }
        // A later inventory would excuse that file.
        if !self.shared.report(next.put_back_since(&self.last, root))
            && (next.control_mtime, &next.mtimes) != (self.last.control_mtime, &self.last.mtimes)
        {
            next.save(root, "new")?;
            self.last = next;
        }
        self.due = began + INVENTORY_EVERY_MIN.max(listing * 100).max(began.elapsed() * 10);
        Ok(())
    }
}

impl Keeper {
    pub fn start(root: &Path) -> Result<Self> {
        let emptied = Emptied::default();
        let tripwires = Tripwires::new(root.join(PG), emptied.clone());
        let tripwires = Mutex::new(tripwires.doing("make a pair of sockets")?);
        let (found, put_back) = watch::channel(None);
        let lost_writes = LostWrites::new(root.join(PG)).doing("make a file in memory")?;
        let shared =
            Arc::new(Shared { root: root.to_owned(), tripwires, lost_writes, put_back: found });
        let has_recovered = Arc::new(AtomicBool::new(false));
        let mut inspector = Inspector {
            shared: shared.clone(),
            has_recovered: has_recovered.clone(),
            follows_pages: false,
            newest_pages: NewestPages::default(),
            census: Census::default(),
            extents_noted_for: 0,
            last: Inventory::default(),
            due: Instant::now(),
        };
        let for_beats = shared.clone();
        let beats = repeat(HEARTBEAT, move |_| for_beats.beat())?;
        let looks = repeat(INVENTORY, move |is_last| inspector.look_if_due(is_last))?;
        let (mut auditor, for_audits) = (Auditor::new(root.join(PG)), shared.clone());
        let follows_wal = has_recovered.clone();
        let audits = repeat("page-audit", move |is_last| {
            if follows_wal.load(Relaxed) {
                let found = auditor.look(is_last)?;
                for_audits.report(found);
            }
            Ok(())
        })?;
        Ok(Self { stops: [beats, looks, audits], shared, put_back, has_recovered, emptied })
    }

    pub fn lost_writes(&self) -> &LostWrites {
        &self.shared.lost_writes
    }

    /// Waits until the disk has failed to store something that PostgreSQL wrote.
    pub fn write_lost(&self) -> impl Future<Output = ()> + use<> {
        let shared = self.shared.clone();
        async move {
            while !shared.lost_writes.is_any_known() {
                tokio::time::sleep(BEAT_EVERY).await;
            }
        }
    }

    /// Checks the tripwires without waiting for the next heartbeat.
    pub fn check_now(&self) -> impl Future<Output = ()> + use<> {
        let shared = self.shared.clone();
        let check = move || _ = shared.report(shared.tripwires.lock().check().ok().flatten());
        async { _ = tokio::task::spawn_blocking(check).await }
    }

    /// Takes a last look, once PostgreSQL has ended. Returns a file that was put back while it ran.
    pub async fn finish(mut self) -> Option<PathBuf> {
        drop((self.stops, self.shared));
        self.put_back.wait_for(Option::is_some).await.ok().and_then(|it| it.clone())
    }

    /// Call it once PostgreSQL has recovered. Until then it may write older pages over newer ones.
    /// Remove the orphans first: a new relation can get one's name, and would seem to have been emptied.
    pub fn follow_pages(&self) {
        self.has_recovered.store(true, Relaxed);
    }

    /// Waits until a tool has put an older file in the place of one that PostgreSQL is using.
    pub fn file_put_back(&self) -> impl Future<Output = PathBuf> + use<> {
        let mut put_back = self.put_back.clone();
        async move {
            let found = put_back.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            match found {
                Some(path) => path,
                None => std::future::pending().await,
            }
        }
    }
}

/// Does `work` on a thread of its own, and a last time, which it is told, when the result is dropped.
fn repeat(
    name: &'static str,
    mut work: impl FnMut(bool) -> io::Result<()> + Send + 'static,
) -> Result<mpsc::Sender<()>> {
    let (stop, stopped) = mpsc::channel();
    let mut attempt =
        move |is_last| work(is_last).unwrap_or_else(|it| tracing::debug!("no {name}: {it}"));
    let run = move || {
        attempt(false);
        while stopped.recv_timeout(BEAT_EVERY) == Err(RecvTimeoutError::Timeout) {
            attempt(false);
        }
        attempt(true);
    };
    std::thread::Builder::new().name(name.into()).spawn(run).doing("start a thread")?;
    Ok(stop)
}

/// Says that whatever has been written to the database so far is this member's own.
pub fn beat_durably(root: &Path) -> Result<()> {
    let noted = beat(root).and_then(|now| note_times_ahead(root, now));
    noted.on("write the heartbeat in", root)?;
    files::sync(&root.join(HEARTBEAT))
}

/// Writes a heartbeat, and returns its time. It follows a clock that was set back only once the files
/// that the last one answered for are noted.
fn beat(root: &Path) -> io::Result<i64> {
    let path = root.join(HEARTBEAT);
    let last = fs::metadata(&path).ok();
    // Truncating takes its time from the clock that stamps the database's files, which may be a server's.
    let heartbeat = File::create(&path)?;
    let now = mtime(&heartbeat.metadata()?);
    if let Some(last) = last.filter(|last| now < mtime(last)) {
        heartbeat.set_modified(last.modified()?)?;
        note_times_ahead(root, now)?;
        File::create(&path)?;
    }
    Ok(now)
}

/// Notes the files whose times lie after `now`, if there are any, and flushes that.
fn note_times_ahead(root: &Path, now: i64) -> io::Result<()> {
    let times = watched(&root.join(PG))?.into_iter().map(|(path, file)| (path, mtime(&file)));
    let ahead = Inventory { mtimes: times.filter(|it| it.1 > now).collect(), ..<_>::default() };
    if ahead.mtimes.is_empty() {
        return Ok(());
    }
    files::replace(&root.join(TIMES_AHEAD), &codec::encode(&ahead)).map_err(io::Error::other)
}

/// Opens the file whose time the postmaster is to keep current.
pub fn open_pulse(root: &Path) -> Result<File> {
    let path = root.join(PULSE);
    File::create(&path).on("create", &path)
}

/// Whether every file is as new as it was after PostgreSQL's last checkpoint. If so, a tool that has
/// touched the files, as `chown` and `chmod` do, has put back none that the WAL would not mend.
pub fn is_none_older(root: &Path) -> Result<bool> {
    let Some(then) = Inventory::load(root, INVENTORY) else { return Ok(false) };
    let Ok(now) = Inventory::take(root) else { return Ok(false) };
    let path = root.join(INVENTORY);
    // A file that is gone was deleted since, which made its directory newer.
    let is_no_older = |(path, time): (&PathBuf, &i64)| match now.mtimes.get(path) {
        Some(now) => now >= time,
        None => path.parent().is_none_or(|dir| {
            now.mtimes.get(dir).is_none_or(|now| Some(now) != then.mtimes.get(dir))
        }),
    };
    Ok(then.identity == identity(&fs::metadata(&path).on("read", &path)?)
        && then.control_mtime == now.control_mtime
        && then.mtimes.iter().all(is_no_older))
}

/// A file that something has written since PostgreSQL ended. If it `was_shut_down`, the last
/// heartbeat came after that.
pub fn written_since(root: &Path, was_shut_down: bool) -> Result<Option<PathBuf>> {
    let Some((alive, seen)) = time_of(root, HEARTBEAT).zip(last_seen(root)) else {
        return Ok(None);
    };
    let known = [INVENTORY, TIMES_AHEAD].map(|it| Inventory::load(root, it).unwrap_or_default());
    let (mount_then, mount) = (&known[0].mount, mount(root).on("look at", root)?);
    let has_rebooted = !mount_then.0.is_empty() && mount_then.0 != mount.0;
    let ended = latest_end(seen, boot_time(), has_rebooted);
    let database = root.join(PG);
    // A power cut can keep a file's time and lose its pages, which then show nothing.
    let has_kept_pages = *mount_then == mount;
    let control = Control::read(&database).filter(|_| has_kept_pages);
    for (path, file) in watched(&database).on("read", &database)? {
        // An inventory knows a time that lies ahead only because the clock was set back.
        let time = mtime(&file);
        if time <= alive || known.iter().any(|it| it.mtimes.get(&path) == Some(&time)) {
            continue;
        }
        let is_own = !was_shut_down
            && time <= ended
            && match &control {
                Some(control) if wal::holds_logged_pages(&path) && time > control.mtime => {
                    could_follow(&database.join(&path), control).on("read", &path)?
                        || was_truncated(&database, &path, &file, control).on("read", &path)?
                }
                _ => true,
            };
        if !is_own {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// When PostgreSQL was last known to run.
fn last_seen(root: &Path) -> Option<i64> {
    time_of(root, HEARTBEAT).max(time_of(root, PULSE))
}

fn time_of(root: &Path, name: &str) -> Option<i64> {
    fs::metadata(root.join(name)).ok().map(|it| mtime(&it))
}

/// The latest that a PostgreSQL may have written, which was last `seen` running.
fn latest_end(seen: i64, booted: i64, has_rebooted: bool) -> i64 {
    // A clock that has lost time with its power says nothing of when the machine came back.
    let booted = if has_rebooted && booted < seen { i64::MAX } else { booted };
    booted.clamp(seen + SLACK_NANOS, seen + UNFLUSHED_NANOS)
}

/// Whether PostgreSQL could have written to this file after its last checkpoint. That writes only
/// pages which have changed since the checkpoint began, and new ones that have no LSN yet.
fn could_follow(path: &Path, control: &Control) -> io::Result<bool> {
    let is_recent = |lsn| lsn >= control.redo || lsn <= 1;
    Ok(fs::metadata(path)?.len() == 0 || wal::has_page(path, is_recent)?)
}

/// Whether PostgreSQL has cut this file to its present size. That writes no page.
fn was_truncated(
    database: &Path,
    path: &Path,
    file: &Metadata,
    control: &Control,
) -> io::Result<bool> {
    let segment = path.extension().and_then(|it| it.to_str()?.parse().ok()).unwrap_or(0_u64);
    let pages = segment * u64::from(wal::SEGMENT_PAGES) + file.len() / wal::PAGE_BYTES;
    let truncated = wal::truncated_since(database, control.redo)?.unwrap_or_default();
    let left = number_of(path).and_then(|it| truncated.get(&it));
    Ok(left.is_some_and(|&left| u64::from(left) == pages))
}

/// PostgreSQL may be deleting files meanwhile.
pub fn watched(database: &Path) -> io::Result<PathMap<Metadata>> {
    let mut found = PathMap::default();
    let mut left: Vec<PathBuf> = WATCHED.map(PathBuf::from).into();
    while let Some(name) = left.pop() {
        let path = database.join(&name);
        let mut note = || -> io::Result<()> {
            let metadata = fs::metadata(&path)?;
            if metadata.is_dir() {
                for entry in fs::read_dir(&path)? {
                    left.push(name.join(entry?.file_name()));
                }
            }
            found.insert(name.clone(), metadata);
            Ok(())
        };
        if name != Path::new(CONTROL_FILE) && !is_temporary(&name) {
            note().or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
        }
    }
    Ok(found)
}

fn boot_time() -> i64 {
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let text = fs::read_to_string("/proc/uptime").unwrap_or_default();
    let seconds = text.split(' ').next().and_then(|it| it.parse::<f64>().ok());
    seconds.map_or(0, |seconds| ((now.as_secs_f64() - seconds) * 1e9) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_cut_may_have_lost_heartbeats_whatever_the_clock_says_afterwards() {
        const SECOND: i64 = 1_000_000_000;
        let end = |booted, has_rebooted| latest_end(100 * SECOND, booted * SECOND, has_rebooted);
        let ends = [end(5, false), end(130, true), end(900, true), end(5, true)];
        assert_eq!(ends.map(|it| it / SECOND), [102, 130, 160, 160]);
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::stored::<Inventory>("inventory");
    }
}
