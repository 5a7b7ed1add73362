//! A lane's connection to the gateway, which it reads and writes by itself.

use std::ffi::{c_char, c_int};
use std::io::{self, ErrorKind, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use interlock_link::lane::{MESSAGE_TYPE, Reply, Ticket};
use interlock_writeset::codec;
use pgrx::pg_sys;

use super::wire;
use crate::pg::backend::Local;
use crate::pg::sys::{PQcommMethods, PqCommMethods};
use crate::pg::{compat, link};

/// How long a signal may go unserved if it comes just before a wait.
const WAIT_MAX: Duration = Duration::from_secs(1);

static HAS_NOTIFIED: Local<bool> = Local::new(false);

/// Whether PostgreSQL has had a notice for the client since this was last asked.
pub fn take_has_notified() -> bool {
    HAS_NOTIFIED.with(std::mem::take)
}

unsafe extern "C-unwind" fn drop_message(kind: c_char, _: *const c_char, _: usize) -> c_int {
    HAS_NOTIFIED.with(|it| *it |= kind as u8 == b'N');
    0
}

pub struct Connection {
    socket: ManuallyDrop<UnixStream>,
    chunk: Vec<u8>,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Connection {
    /// PostgreSQL's own messages are dropped from now on.
    pub fn take_over() -> Self {
        link::flush();
        // SAFETY: a port begins with its socket, which does not block. The methods are never freed.
        let socket = unsafe {
            let methods = PQcommMethods { putmessage: Some(drop_message), ..PqCommMethods.read() };
            PqCommMethods = Box::leak(Box::new(methods));
            ManuallyDrop::new(UnixStream::from_raw_fd(*pg_sys::MyProcPort.cast()))
        };
        let input = compat::take_unread_input();
        Self { socket, chunk: vec![0; 64 << 10], input, output: Vec::new() }
    }

    pub fn take_input(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.input)
    }

    /// Keeps all but the first `taken` bytes for the next batch.
    pub fn return_input(&mut self, input: Vec<u8>, taken: usize) {
        self.input = input;
        self.input.drain(..taken);
    }

    pub fn send(&mut self, ticket: Ticket, reply: &Reply) {
        wire::put_message(&mut self.output, MESSAGE_TYPE, |out| {
            codec::encode_into(&(ticket, reply), out);
        });
    }

    pub fn flush(&mut self) {
        let mut unsent = &self.output[..];
        while !unsent.is_empty() {
            match progress_of(self.socket.write(unsent)) {
                0 => compat::wait_for_socket(self.socket.as_raw_fd(), pg_sys::WL_SOCKET_WRITEABLE),
                count => unsent = &unsent[count..],
            }
        }
        self.output.clear();
    }

    /// Sleeps until the gateway or `other` has sent something, and reads what the gateway has.
    pub fn wait(&mut self, other: Option<RawFd>, patience: Option<Duration>) {
        let mut watched = [self.socket.as_raw_fd(), other.unwrap_or(-1)].map(|fd| libc::pollfd {
            fd,
            events: libc::POLLIN,
            revents: 0,
        });
        let patience = patience.unwrap_or(WAIT_MAX);
        let timeout = libc::timespec {
            tv_sec: patience.as_secs() as _,
            tv_nsec: patience.subsec_nanos().into(),
        };
        // SAFETY: it is given that many records.
        unsafe {
            libc::ppoll(watched.as_mut_ptr(), watched.len() as _, &timeout, std::ptr::null())
        };
        pgrx::check_for_interrupts!();
        if watched[0].revents != 0 {
            let count = progress_of(self.socket.read(&mut self.chunk));
            self.input.extend_from_slice(&self.chunk[..count]);
        }
    }
}

/// How many bytes were moved. Ends the process if the gateway has gone.
fn progress_of(result: io::Result<usize>) -> usize {
    match result {
        Ok(count @ 1..) => count,
        Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => 0,
        _ => compat::exit(),
    }
}
