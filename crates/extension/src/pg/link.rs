//! The backend's ways to its member: reports on the client connection, asks on a socket, and
//! another socket for a verdict.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::{Duration, Instant};

use interlock_link::{ASK_SOCKET_NAME, Answer, Ask, REPORT_MESSAGE_TYPE, Report};
use interlock_writeset::{Key, codec};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{PgSqlErrorCode, pg_sys};

use crate::pg::backend::{Local, text};
use crate::pg::compat::wait_for_socket;
use crate::pg::error::{fail, fail_with};
use crate::pg::settings::{self, is_client};
use crate::pg::sys::PqCommMethods;

/// Queues a report. It leaves with PostgreSQL's next flush, at the latest with ReadyForQuery.
pub fn report(report: &Report) {
    send_report(&codec::encode(report));
}

/// Like [`report`], for one that is encoded already.
pub fn send_report(body: &[u8]) {
    send_message(REPORT_MESSAGE_TYPE, body);
}

/// Queues a protocol message of any type.
pub fn send_message(kind: u8, body: &[u8]) {
    // SAFETY: `body` outlives the call. A lost connection is noticed at the next read.
    unsafe {
        pg_guard_ffi_boundary(|| {
            (*PqCommMethods).putmessage.expect("every connection has one")(
                kind as _,
                body.as_ptr().cast(),
                body.len(),
            )
        });
    }
}

/// Sends what is queued now.
pub fn flush() {
    // SAFETY: as in `report`.
    unsafe {
        pg_guard_ffi_boundary(|| (*PqCommMethods).flush.expect("every connection has one")())
    };
}

static ASK_SOCKET: Local<Option<UnixStream>> = Local::new(None);

/// Asks the member and waits, serving interrupts. [`Answer::Failed`] is raised as an error.
pub fn ask(ask: &Ask) -> Answer {
    raise_if_failed(ask_quietly(ask))
}

/// Like [`ask`], but after a failure it asks again if it `has_recovered`.
pub fn ask_patiently(ask: &Ask, has_recovered: fn() -> bool) -> Answer {
    loop {
        match ask_quietly(ask) {
            Answer::Failed { .. } if has_recovered() => {}
            answer => return raise_if_failed(answer),
        }
    }
}

/// Like [`ask`], where what is asked for is the statement's own commit, which may stay in doubt.
pub fn ask_for_commit(ask: &Ask) -> Answer {
    match ask_quietly(ask) {
        Answer::Failed { sqlstate, message } => fail_with(&sqlstate, &message),
        answer => answer,
    }
}

/// Refuses a change by a client that did not come through the gateway.
pub fn require_gateway() {
    if is_client() && !settings::is_from_gateway() {
        let code = PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION;
        fail(code, "cannot change replicated data through a member's private socket");
    }
}

fn ask_quietly(ask: &Ask) -> Answer {
    if matches!(ask, Ask::Commit(_) | Ask::Propose(_) | Ask::Fence { .. }) {
        require_gateway();
    }
    // The socket is put back only after a whole exchange, so that an interrupt closes it.
    let (answer, socket) = ask_on(ASK_SOCKET.with(Option::take), ask);
    ASK_SOCKET.set(Some(socket));
    answer
}

/// Asks where no error may be raised and no interrupt served.
fn ask_briefly(mut socket: &UnixStream, ask: &Ask, patience: Duration) -> io::Result<Answer> {
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(patience))?;
    exchange(&mut socket, ask)
}

/// Asks on a socket of its own, where no error may be raised and no interrupt served.
pub fn ask_once(ask: &Ask, patience: Duration) -> io::Result<Answer> {
    ask_briefly(&connect()?, ask, patience)
}

/// Like [`ask_once`], but gives up as soon as a cancel is pending, and leaves that to be served later.
pub fn ask_until_canceled(ask: &Ask, patience: Duration) -> io::Result<Answer> {
    let socket = connect()?;
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(CANCEL_POLL_PERIOD))?;
    exchange(&mut Cancelable { socket, deadline: Instant::now() + patience }, ask)
}

/// Whether the next look for interrupts will end the statement.
pub fn is_canceled() -> bool {
    // SAFETY: plain globals, which signal handlers set.
    unsafe {
        (&raw const pg_sys::QueryCancelPending).read_volatile() != 0
            || (&raw const pg_sys::ProcDiePending).read_volatile() != 0
    }
}

/// How long a cancel may go unnoticed if it comes just before a read.
const CANCEL_POLL_PERIOD: Duration = Duration::from_millis(100);

struct Cancelable {
    socket: UnixStream,
    deadline: Instant,
}

impl Read for Cancelable {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !is_canceled() && Instant::now() < self.deadline {
            match self.socket.read(buffer) {
                Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                read => return read,
            }
        }
        Err(ErrorKind::TimedOut.into())
    }
}

impl Write for Cancelable {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn raise_if_failed(answer: Answer) -> Answer {
    match answer {
        // A ceiling or a fence may be in doubt, but the client's transaction is not: this aborts it.
        Answer::Failed { sqlstate, .. } if sqlstate == "08007" => {
            fail_with("25006", "cannot go on after losing contact with the group")
        }
        Answer::Failed { sqlstate, message } => fail_with(&sqlstate, &message),
        answer => answer,
    }
}

fn ask_on(socket: Option<UnixStream>, ask: &Ask) -> (Answer, UnixStream) {
    let asked = socket.map_or_else(connect, Ok);
    match asked.and_then(|socket| Ok((exchange(&mut Patient(&socket), ask)?, socket))) {
        Ok(answered) => answered,
        Err(error) => fail_to_reach_member(error),
    }
}

/// Takes `keys` out from behind this backend's fence, or failing that lifts all of it. It raises no
/// error and serves no interrupt, so a rollback may call it.
pub fn narrow_fence(keys: Vec<Key>) {
    let still_works = |socket: &UnixStream| {
        let asked = ask_briefly(socket, &Ask::NarrowFence(keys), Duration::from_secs(1));
        asked.is_ok() && socket.set_nonblocking(true).is_ok()
    };
    ASK_SOCKET.with(|socket| *socket = socket.take().filter(still_works));
}

/// Closes the socket, which lifts any fence raised through it.
pub fn hang_up() {
    ASK_SOCKET.set(None);
}

/// Where the gateway sends a verdict. Dropping it removes its file.
pub struct VerdictSocket {
    socket: UnixDatagram,
    path: String,
}

impl VerdictSocket {
    pub fn bind() -> Self {
        Self::bind_as(&format!("v{}", std::process::id()))
    }

    /// For a wait that may be canceled. A late answer must not pass for the next, nor for a verdict.
    pub fn bind_for_question() -> Self {
        static NUMBER: Local<u8> = Local::new(0);
        NUMBER.with(|number| *number = number.wrapping_add(1));
        Self::bind_as(&format!("q{}-{}", std::process::id(), NUMBER.get()))
    }

    fn bind_as(name: &str) -> Self {
        let path = socket_path(name);
        // A backend that was ended while it waited has left its file behind.
        let _ = std::fs::remove_file(&path);
        let bound = UnixDatagram::bind(&path).and_then(|it| it.set_nonblocking(true).map(|()| it));
        Self { socket: bound.unwrap_or_else(|error| fail_to_reach_member(error)), path }
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    /// Sends what is queued, and waits for the verdict's SQLSTATE. A commit must hold cancels off.
    /// The gateway is told of one, and calls the commit off if it still can.
    pub fn wait(self) -> String {
        let (mut answer, mut is_canceled) = ([0; pg_sys::NAMEDATALEN as usize], false);
        loop {
            // SAFETY: a plain global.
            if !is_canceled && unsafe { pg_sys::QueryCancelPending } != 0 {
                is_canceled = true;
                report(&Report::Canceled);
            }
            flush();
            match self.socket.recv(&mut answer) {
                Ok(length) => return String::from_utf8_lossy(&answer[..length]).into_owned(),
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

pub fn fail_to_reach_member(error: io::Error) -> ! {
    let message = format!("could not reach this server's member: {error}");
    fail(PgSqlErrorCode::ERRCODE_CONNECTION_FAILURE, message)
}

pub fn socket_path(name: &str) -> String {
    // SAFETY: the setting exists, and its value is copied before anything can change it.
    let directories =
        unsafe { text(pg_sys::GetConfigOption(c"unix_socket_directories".as_ptr(), false, false)) };
    format!("{}/{name}", directories.trim_matches('"'))
}

fn connect() -> io::Result<UnixStream> {
    let socket = UnixStream::connect(socket_path(ASK_SOCKET_NAME))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn exchange(socket: &mut (impl Read + Write), ask: &Ask) -> io::Result<Answer> {
    let mut frame = vec![0; 4];
    codec::encode_into(ask, &mut frame);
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
struct Patient<'a>(&'a UnixStream);

impl Patient<'_> {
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

impl Read for Patient<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(pg_sys::WL_SOCKET_READABLE, |mut socket| socket.read(buffer))
    }
}

impl Write for Patient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(pg_sys::WL_SOCKET_WRITEABLE, |mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

static IS_POOLED: Local<bool> = Local::new(false);

/// Notes that the gateway has given this backend a client.
pub fn note_pooled() {
    IS_POOLED.set(true);
}

/// Whether the gateway holds this connection. Nobody else expects reports.
pub fn is_pooled() -> bool {
    IS_POOLED.get()
}

/// Sends a report, if the gateway is there to read it.
pub fn tell_gateway(news: &Report) {
    if is_pooled() {
        report(news);
    }
}
