//! The faults in which a member is short of room, memory or processor time.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use interlock_dev::{DevGroup, Disk, DiskFailure, MemberId};
use nix::sys::signal::Signal;

use crate::connection::{Connection, Endpoint};
use crate::trial::{PATIENCE, wait};

const MEMORY_CAP_BYTES: u64 = 512 << 20;

/// Fits in that once, and not with its copies.
const LONG_QUERY_BYTES: usize = 250 << 20;

const STALL_TIME: Duration = Duration::from_secs(5);

const SPILL: &str = "
    BEGIN; SET LOCAL work_mem = '64kB';
    DECLARE report SCROLL CURSOR FOR SELECT repeat(md5(generate_series(1, 3000)::text), 50);
    MOVE ALL IN report";

/// Runs `sql` as the superuser until it succeeds, and returns that connection.
pub fn insist(group: &DevGroup, id: MemberId, sql: &str) -> Result<Connection> {
    let (endpoint, mut connection) = (Endpoint::new(id.0, &group.superuser_url(id)?)?, None);
    wait(|| {
        let opened = Connection::open(&endpoint, "", PATIENCE);
        let ran = opened.and_then(|it| connection.insert(it).query(sql));
        ran.err().map(|error| format!("member {id} ran no statement ({error:#})"))
    })?;
    Ok(connection.expect("the statement has run"))
}

/// Has a report's temporary files fill the disk, and kills PostgreSQL before it can remove them.
pub fn fill_disk(group: &DevGroup, id: MemberId) -> Result<()> {
    let _report = insist(group, id, SPILL)?;
    group.pause(id)?;
    group.set_disk(id, Disk { failure: Some(DiskFailure::Spills), ..Disk::default() })?;
    group.kill_postgres(id)?;
    group.resume(id)
}

/// Waits until the member has made room by itself, and only then mends its disk.
pub fn await_room(group: &DevGroup, id: MemberId) -> Result<()> {
    let has_room = insist(group, id, "SELECT").map(drop);
    group.set_disk(id, Disk::default()).and(has_room)
}

/// Stops the member's own process while its PostgreSQL writes a checkpoint, and then kills both.
pub fn stall_and_kill(group: &DevGroup, id: MemberId) -> Result<()> {
    let mut writer = insist(group, id, "SELECT")?;
    writer.push_query("DO $$ BEGIN PERFORM pg_sleep(4); CHECKPOINT; END $$");
    writer.flush()?;
    sleep(Duration::from_millis(500));
    group.process(id).context("it is not running")?.signal(Signal::SIGSTOP);
    sleep(STALL_TIME);
    group.kill(id)
}

/// Restarts the member with little memory, and sends it more than fits. That may fail only the statement.
pub fn exhaust_memory(group: &DevGroup, id: MemberId) -> Result<()> {
    group.stop(id)?;
    group.start_capped(id, Some(MEMORY_CAP_BYTES))?;
    group.wait_online(&[id], PATIENCE)?;
    let long = format!("SELECT /*{}*/", "x".repeat(LONG_QUERY_BYTES));
    let wide = "BEGIN; CREATE TABLE verify.scan AS
                SELECT repeat(repeat(i::text, 1000), 130000) FROM generate_series(1, 1) i; ROLLBACK";
    for sql in [&long, wide] {
        // A crash of PostgreSQL shows in the log, which is searched at the end.
        let _ = insist(group, id, "SELECT")?.query(sql);
        ensure!(group.process(id).is_some(), "member {id} has run out of memory");
    }
    Ok(())
}
