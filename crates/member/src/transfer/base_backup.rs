//! Runs the stock `pg_basebackup` against a donor, through the members' authenticated streams.

use std::process::Stdio;

use interlock_link::SYSTEM_ROLE;
use interlock_peer::Peer;
use interlock_writeset::MemberId;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Child;
use tokio::task::JoinSet;

use super::donor::SPLICE_BYTES;
use crate::data_dir::INCOMING;
use crate::error::{Context, Error, Result};
use crate::files;
use crate::member::Member;
use crate::postgres::socket_in;
use crate::visit::{self, Request};

/// Names the socket in `run` that stands for the donor's.
const TUNNEL_PORT: u16 = 1;

/// Copies the donor's files, and the WAL that makes them consistent, into `incoming`. Reports
/// the bytes done and expected about once a second. Flushing is left to the caller.
pub async fn copy(
    member: &Member,
    peer: &Peer,
    (donor, offer): (MemberId, u64),
    progress: impl Fn(u64, u64),
) -> Result<()> {
    let socket_dir = member.postgres.socket_dir();
    let socket = socket_in(&socket_dir, TUNNEL_PORT);
    files::remove(&socket)?;
    let listener = UnixListener::bind(&socket).on("listen on", &socket)?;
    member.dir.account().give(&socket)?;
    member.dir.make_private(INCOMING)?;

    let mut command = member.postgres.program("pg_basebackup", Signal::SIGKILL);
    command.arg("--host").arg(&socket_dir).arg(format!("--port={TUNNEL_PORT}"));
    command.arg("--pgdata").arg(member.dir.shared_path(INCOMING));
    command.arg(format!("--max-rate={}k", member.config.replication.transfer_rate.0 >> 10));
    command.args(["--username", SYSTEM_ROLE, "--wal-method=stream", "--checkpoint=fast"]);
    command.args(["--progress", "--no-manifest", "--no-sync", "--no-password"]);
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let child = tokio::process::Command::from(command).spawn().doing("start pg_basebackup")?;
    let mut program = Program(child);
    let mut lines = BufReader::new(program.0.stderr.take().expect("its errors are piped")).lines();

    let mut tunnels = JoinSet::new();
    let mut complaint = None;
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                let (local, _) = accepted.on("accept on", &socket)?;
                tunnels.spawn(tunnel(local, peer.clone(), donor, offer));
            }
            line = lines.next_line() => match line {
                Ok(Some(line)) => match parse_progress(&line) {
                    Some((done, total)) => progress(done, total),
                    None if line.contains("error") => drop(complaint.get_or_insert(line)),
                    None => {}
                },
                _ => break,
            }
        }
    }
    match program.0.wait().await.doing("wait for pg_basebackup")? {
        status if status.success() => Ok(()),
        status => Err(Error::Failed(complaint.unwrap_or(format!("pg_basebackup: {status}")))),
    }
}

/// Takes along the process that `pg_basebackup` forks for WAL, if a transfer is abandoned.
struct Program(Child);

impl Drop for Program {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id() {
            let _ = killpg(Pid::from_raw(pid.cast_signed()), Signal::SIGKILL);
        }
    }
}

/// A failure closes the local end, and `pg_basebackup` reports that.
async fn tunnel(mut local: UnixStream, peer: Peer, donor: MemberId, offer: u64) {
    if let Ok(mut remote) = visit::begin(&peer, donor, Request::Postgres { offer }).await {
        let (local, remote) = (&mut local, &mut remote);
        let _ = tokio::io::copy_bidirectional_with_sizes(local, remote, SPLICE_BYTES, SPLICE_BYTES)
            .await;
    }
}

/// Reads a line such as `  512/23456 kB (2%), 0/1 tablespace`.
fn parse_progress(line: &str) -> Option<(u64, u64)> {
    let (done, total) = line.trim_start().split_once(" kB")?.0.split_once('/')?;
    Some((done.parse::<u64>().ok()? << 10, total.parse::<u64>().ok()? << 10))
}
