//! Accepts connections, and deals them out to the loops.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};

use super::GatewayShared;
use super::event_loop::LoopCommand;
use super::login::Arrival;
use super::watchdog::ThreadHeartbeat;

/// As many as the kernel allows, so that a stampede of reconnections waits instead of timing out.
const BACKLOG: i32 = 65_535;

/// Notices within two minutes that a client's machine is gone.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(6));

/// How long to wait when the process is out of file descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Opens the listening socket. Accepted sockets inherit the options set here.
pub fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}

/// Starts the thread, and returns its runtime for other light work.
pub fn start(shared: Arc<GatewayShared>, socket: Socket) -> io::Result<(Handle, ThreadHeartbeat)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let socket = {
        let _entered = handle.enter();
        TcpListener::from_std(socket.into())?
    };
    let thread = std::thread::Builder::new().name("gateway-accept".to_owned());
    runtime.spawn(async move { accept(&shared, socket).await });
    let (report, started) = std::sync::mpsc::sync_channel(1);
    thread.spawn(move || {
        let _ = report.send(ThreadHeartbeat::start(runtime.handle()));
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok((handle, started.recv().map_err(io::Error::other)??))
}

async fn accept(shared: &GatewayShared, socket: TcpListener) {
    let mut last = 0;
    let mut failing = false;
    loop {
        let accepted = tokio::select! {
            // Closing the socket resets those in its backlog, so they go first.
            biased;
            accepted = socket.accept() => accepted,
            () = shared.stop_listening.notified() => return,
        };
        match accepted.and_then(|(client, _)| client.into_std()) {
            Ok(client) => {
                failing = false;
                // Ties go round-robin, so that clients who arrive together are spread out.
                let round_robin =
                    (1..=shared.loops.len()).map(|step| (last + step) % shared.loops.len());
                let load = |&index: &usize| shared.loops[index].connections.load(Relaxed);
                last = round_robin.min_by_key(load).expect("there is at least one loop");
                shared.loops[last].connections.fetch_add(1, Relaxed);
                let serve = LoopCommand::Serve(Arrival::Network(client));
                let _ = shared.loops[last].commands.send(serve).await;
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                if !std::mem::replace(&mut failing, true) {
                    tracing::warn!(%error, "could not accept a client");
                }
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
