//! The three ways in which a backend talks to its member: reports on the client's connection,
//! remote procedure calls on one socket, and another socket on which it waits for a verdict.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::Duration;

use interlock_link::{BackendReply, BackendRpc, REPORT_MESSAGE_TYPE, RPC_SOCKET_NAME, Report};
use interlock_writeset::{Key, codec};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{PgSqlErrorCode, pg_sys};

use crate::pg::backend::{Local, text};
use crate::pg::compat::wait_for_socket;
use crate::pg::error::{fail, fail_with};
use crate::pg::sys;

/// Queues a report. It leaves with PostgreSQL's next flush, at the latest with ReadyForQuery.
pub fn report(report: &Report) {
    send_report(&codec::encode(report));
}

/// Like [`report`], for one that is encoded already.
pub fn send_report(body: &[u8]) {
    // SAFETY: `body` outlives the call. A lost connection is noticed at the next read.
    unsafe {
        let put = (*sys::PqCommMethods).putmessage.expect("every destination takes messages");
        pg_guard_ffi_boundary(|| put(REPORT_MESSAGE_TYPE as _, body.as_ptr().cast(), body.len()));
    }
}

/// Sends what is queued now.
pub fn flush() {
    // SAFETY: as in `report`.
    unsafe { pg_guard_ffi_boundary(|| (*sys::PqCommMethods).flush.map(|flush| flush())) };
}

static RPC_SOCKET: Local<Option<UnixStream>> = Local::new(None);

/// Calls the member and waits, serving interrupts. [`BackendReply::Failed`] is raised as an error.
pub fn call(rpc: &BackendRpc) -> BackendReply {
    raise_if_failed(call_quietly(rpc))
}

/// Like [`call`], where the request is the statement's own commit, which may stay in doubt.
pub fn call_for_commit(rpc: &BackendRpc) -> BackendReply {
    match call_quietly(rpc) {
        BackendReply::Failed { sqlstate, message } => fail_with(&sqlstate, &message),
        answer => answer,
    }
}

fn call_quietly(rpc: &BackendRpc) -> BackendReply {
    // The socket is put back only after a whole exchange, so that an interrupt closes it.
    let (answer, socket) = call_on(RPC_SOCKET.with(Option::take), rpc);
    RPC_SOCKET.set(Some(socket));
    answer
}

/// Calls the member where no error may be raised and no interrupt served.
fn call_briefly(
    mut socket: &UnixStream,
    rpc: &BackendRpc,
    timeout: Duration,
) -> io::Result<BackendReply> {
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(timeout))?;
    exchange(&mut socket, rpc)
}

/// Calls the member on a new socket, where no error may be raised and no interrupt served.
pub fn call_once(rpc: &BackendRpc, timeout: Duration) -> io::Result<BackendReply> {
    call_briefly(&connect()?, rpc, timeout)
}

fn raise_if_failed(answer: BackendReply) -> BackendReply {
    match answer {
        // A lease or a fence may be in doubt, but the client's transaction is not: this aborts it.
        BackendReply::Failed { sqlstate, .. } if sqlstate == "08007" => {
            fail_with("25006", "cannot go on after losing contact with the group")
        }
        BackendReply::Failed { sqlstate, message } => fail_with(&sqlstate, &message),
        answer => answer,
    }
}

fn call_on(socket: Option<UnixStream>, rpc: &BackendRpc) -> (BackendReply, UnixStream) {
    let asked = socket.map_or_else(connect, Ok);
    match asked.and_then(|socket| Ok((exchange(&mut Interruptible(&socket), rpc)?, socket))) {
        Ok(answered) => answered,
        Err(error) => fail_to_reach_member(error),
    }
}

/// Takes `keys` out from behind this backend's fence, or failing that lifts all of it. It raises no
/// error and serves no interrupt, so a rollback may call it.
pub fn narrow_fence(keys: Vec<Key>) {
    let still_works = |socket: &UnixStream| {
        let asked = call_briefly(socket, &BackendRpc::NarrowFence(keys), Duration::from_secs(1));
        asked.is_ok() && socket.set_nonblocking(true).is_ok()
    };
    RPC_SOCKET.with(|socket| *socket = socket.take().filter(still_works));
}

/// Closes the socket, which lifts any fence raised through it.
pub fn hang_up() {
    RPC_SOCKET.set(None);
}

/// Where the gateway sends a verdict. Dropping it removes its file.
pub struct VerdictSocket {
    socket: UnixDatagram,
    path: String,
}

impl VerdictSocket {
    /// Creates the socket, under a name that holds this backend's pid.
    pub fn bind() -> Self {
        let path = socket_path(&format!("v{}", std::process::id()));
        // A backend that was ended while it waited has left its file behind.
        let _ = std::fs::remove_file(&path);
        let bound = UnixDatagram::bind(&path).and_then(|it| it.set_nonblocking(true).map(|()| it));
        Self { socket: bound.unwrap_or_else(|error| fail_to_reach_member(error)), path }
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    /// Sends what is queued, and waits for the verdict's SQLSTATE. The caller must hold cancels off.
    /// The gateway is told of one, and cancels the commit if it still can.
    pub fn wait(self) -> String {
        let mut sqlstate = [0; 5];
        let mut is_canceled = false;
        loop {
            // SAFETY: a plain global.
            if !is_canceled && unsafe { pg_sys::QueryCancelPending } != 0 {
                is_canceled = true;
                report(&Report::Canceled);
            }
            flush();
            match self.socket.recv(&mut sqlstate) {
                Ok(_) => return String::from_utf8_lossy(&sqlstate).into_owned(),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    wait_for_socket(self.socket.as_raw_fd(), pg_sys::WL_SOCKET_READABLE);
                }
                Err(error) => fail_to_reach_member(error),
            }
        }
    }
}

impl Drop for VerdictSocket {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.path);
    }
}

/// Raises `08006` for an error on a socket to the member.
pub fn fail_to_reach_member(error: io::Error) -> ! {
    let message = format!("could not reach this server's member: {error}");
    fail(PgSqlErrorCode::ERRCODE_CONNECTION_FAILURE, message)
}

/// The path of a socket in the directory that holds PostgreSQL's own.
pub fn socket_path(name: &str) -> String {
    // SAFETY: the setting exists, and its value is copied before anything can change it.
    let directories =
        unsafe { text(pg_sys::GetConfigOption(c"unix_socket_directories".as_ptr(), false, false)) };
    format!("{}/{name}", directories.trim_matches('"'))
}

fn connect() -> io::Result<UnixStream> {
    let socket = UnixStream::connect(socket_path(RPC_SOCKET_NAME))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn exchange(socket: &mut (impl Read + Write), rpc: &BackendRpc) -> io::Result<BackendReply> {
    let mut frame = vec![0; 4];
    codec::encode_into(rpc, &mut frame);
    let length = u32::try_from(frame.len() - 4).map_err(io::Error::other)?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    socket.write_all(&frame)?;

    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    frame.resize(u32::from_be_bytes(length) as usize, 0);
    socket.read_exact(&mut frame)?;
    codec::decode(&frame).map_err(io::Error::other)
}

/// Blocks on a non-blocking socket the way PostgreSQL does, so that a cancel gets through.
struct Interruptible<'a>(&'a UnixStream);

impl Interruptible<'_> {
    fn retry<T>(
        &self,
        event: u32,
        mut attempt: impl FnMut(&UnixStream) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match attempt(self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    wait_for_socket(self.0.as_raw_fd(), event);
                }
                result => return result,
            }
        }
    }
}

impl Read for Interruptible<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(pg_sys::WL_SOCKET_READABLE, |mut socket| socket.read(buffer))
    }
}

impl Write for Interruptible<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(pg_sys::WL_SOCKET_WRITEABLE, |mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether the gateway holds this connection. Nobody else expects reports.
pub static IS_POOLED: Local<bool> = Local::new(false);

/// Sends a report if the gateway holds this connection.
pub fn tell_gateway(it: &Report) {
    if IS_POOLED.get() {
        report(it);
    }
}
