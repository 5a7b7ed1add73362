//! Accepts connections, and deals them out to the loops.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};

use super::event_loop::Command;
use super::login::Arrival;
use super::watchdog::Heartbeat;
use super::{Shared, now};

/// As many as the kernel allows, so that a stampede of reconnections waits instead of timing out.
const BACKLOG: i32 = 65_535;

/// Notices within two minutes that a client's machine is gone.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(6));

/// How long to wait when the process is out of file descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Connections beyond the limit that may be on their way to a loop, where each closes the oldest
/// that has not logged in. Further ones wait in the kernel's backlog, and take no descriptor.
/// They are never more than an eighth of the limit.
const IN_TRANSIT_MAX: usize = 256;

const TRANSIT_PAUSE: Duration = Duration::from_millis(1);

/// How long a member that is out of service stays away from its port for a driver that tries its next
/// host only if it cannot connect. Logins for local reads cannot get in meanwhile.
const ABSENCE_MAX: Duration = Duration::from_secs(10);

/// How soon it listens again once it is back in service.
const ABSENCE_POLL_PERIOD: Duration = Duration::from_millis(2);

/// Why the listener has stopped accepting.
#[derive(PartialEq, Eq)]
enum Stop {
    ForGood,
    ForNow,
}

/// Accepted sockets inherit the options set here.
pub fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}

fn listen(socket: &Socket) -> io::Result<TcpListener> {
    socket.set_reuse_address(true)?;
    socket.listen(BACKLOG)?;
    TcpListener::from_std(socket.try_clone()?.into())
}

/// Starts the thread, and returns its runtime for other light work.
pub fn start(shared: Arc<Shared>, socket: Socket) -> io::Result<(Handle, Heartbeat)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let listener = {
        let _entered = handle.enter();
        listen(&socket)?
    };
    let thread = std::thread::Builder::new().name("gateway-accept".to_owned());
    runtime.spawn(async move { serve(&shared, socket, listener).await });
    let (report, started) = std::sync::mpsc::sync_channel(1);
    thread.spawn(move || {
        let _ = report.send(Heartbeat::start(runtime.handle()));
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok((handle, started.recv().map_err(io::Error::other)??))
}

async fn serve(shared: &Shared, socket: Socket, mut listener: TcpListener) {
    while accept(shared, listener).await == Stop::ForNow {
        // The socket keeps its address from other processes, and the kernel refuses whoever connects.
        let _ = socket.set_reuse_address(false).and_then(|()| socket.shutdown(Shutdown::Read));
        listener = tokio::select! {
            listener = listen_again(shared, &socket) => listener,
            () = shared.stop_listening.notified() => return,
        };
    }
}

async fn listen_again(shared: &Shared, socket: &Socket) -> TcpListener {
    let deadline = now() + ABSENCE_MAX;
    // While nobody can log in, a stranger may have asked for it.
    let is_shut = || shared.readable_attachment().is_none();
    let was_shut = is_shut();
    while shared.may_stay_away() && (is_shut() || !was_shut) && now() < deadline {
        tokio::time::sleep(ABSENCE_POLL_PERIOD).await;
    }
    loop {
        match listen(socket) {
            Ok(listener) => return listener,
            Err(error) => tracing::warn!("could not listen for clients again: {error}"),
        }
        tokio::time::sleep(ABSENCE_MAX).await;
    }
}

async fn accept(shared: &Shared, socket: TcpListener) -> Stop {
    let (mut last, mut failing) = (0, false);
    let sockets_max = shared.config.limits.sockets_max;
    let mut stay_away = pin!(shared.stay_away.notified());
    loop {
        let open = || shared.loops.iter().map(|it| it.connections.load(Relaxed)).sum::<usize>();
        while open() >= sockets_max.saturating_add(IN_TRANSIT_MAX.min(sockets_max / 8)) {
            tokio::time::sleep(TRANSIT_PAUSE).await;
        }
        let accepted = tokio::select! {
            // Closing the socket resets those in its backlog, so they go first.
            biased;
            accepted = socket.accept() => accepted,
            () = shared.stop_listening.notified() => return Stop::ForGood,
            () = &mut stay_away => return Stop::ForNow,
        };
        match accepted.and_then(|(client, _)| client.into_std()) {
            Ok(client) => {
                failing = false;
                // Ties go round in turn, so that clients who arrive together are spread out.
                let in_turn =
                    (1..=shared.loops.len()).map(|step| (last + step) % shared.loops.len());
                let load = |&index: &usize| shared.loops[index].connections.load(Relaxed);
                last = in_turn.min_by_key(load).expect("there is at least one loop");
                shared.loops[last].connections.fetch_add(1, Relaxed);
                let _ = shared.loops[last]
                    .commands
                    .send(Command::Serve(Arrival::Network(client)))
                    .await;
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                if !std::mem::replace(&mut failing, true) {
                    tracing::warn!("could not accept a client: {error}");
                }
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
