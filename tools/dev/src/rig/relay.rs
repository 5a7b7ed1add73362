//! The process that carries all bytes between a group's members, as slowly as it is told to.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::Link;
use crate::{DevGroup, MemberId};

const NEWS_EVERY: Duration = Duration::from_millis(50);

/// Connections take turns on a narrow link, with at most this much each.
const CHUNK_BYTES_MAX: usize = 16 << 10;

/// Chunks on their way along one connection. Past it, the sender has to wait.
const CHUNKS_MAX: usize = 4096;

/// A narrow link makes up for this much time that it lost to late timers.
const SLACK: Duration = Duration::from_millis(5);

/// A connection whose packet stays lost for this long is closed, as the members have TCP do.
const LOSS_TIME_MAX: Duration = Duration::from_secs(3);

/// One member's place in the network.
struct Port {
    link: Link,
    /// When it will have sent, and received, all that it was given.
    free_at: [Instant; 2],
}

#[derive(Default)]
struct Network(Mutex<BTreeMap<MemberId, Port>>);

impl Network {
    fn set(&self, id: MemberId, link: Link) {
        let fresh = Port { link, free_at: [Instant::now(); 2] };
        self.0.lock().entry(id).or_insert(fresh).link = link;
    }

    fn loses(&self, route: [MemberId; 2], bytes: usize) -> bool {
        let ports = self.0.lock();
        route.iter().filter_map(|id| ports.get(id)?.link.packet_bytes_max).any(|max| bytes > max)
    }

    /// When a chunk will have passed its sender's and its receiver's port, and the delay after that.
    fn book(&self, route: [MemberId; 2], bytes: usize) -> (Instant, Duration) {
        let (mut ports, now) = (self.0.lock(), Instant::now());
        let (mut passed_at, mut delay) = (now, Duration::ZERO);
        for (way, id) in route.iter().enumerate() {
            let Some(Port { link, free_at }) = ports.get_mut(id) else { continue };
            delay += Duration::from_millis(link.delay_ms.into());
            if let Some(rate) = link.bytes_per_s {
                let takes = Duration::from_secs_f64(bytes as f64 / rate as f64);
                free_at[way] = free_at[way].max(now - SLACK) + takes;
                passed_at = passed_at.max(free_at[way]);
            }
        }
        (passed_at, delay)
    }
}

impl DevGroup {
    /// Runs until it is killed.
    pub(crate) fn run_relay(&self) -> Result<()> {
        let (network, mut members) = (Arc::<Network>::default(), Vec::new());
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            loop {
                for id in self.members() {
                    if !members.contains(&id) {
                        let peers = self.config(id)?.peers;
                        let listener = TcpListener::bind(peers.address()).await?;
                        tokio::spawn(accept(network.clone(), listener, id, peers.listen));
                        members.push(id);
                    }
                }
                members.iter().for_each(|&id| network.set(id, self.link(id)));
                sleep(NEWS_EVERY).await;
            }
        })
    }
}

async fn accept(network: Arc<Network>, listener: TcpListener, id: MemberId, address: SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(tokio::spawn(connect(network.clone(), caller, id, address))),
            Err(_) => sleep(NEWS_EVERY).await,
        }
    }
}

/// Any error just closes both connections, which is how the members learn of it.
async fn connect(
    network: Arc<Network>,
    mut caller: TcpStream,
    to: MemberId,
    address: SocketAddr,
) -> io::Result<()> {
    let mut callee = TcpStream::connect(address).await?;
    caller.set_nodelay(true).and(callee.set_nodelay(true))?;
    // The hello is written in one piece, and loopback does not split it.
    let mut hello = vec![0; CHUNK_BYTES_MAX];
    let length = caller.peek(&mut hello).await?;
    let from = interlock_peer::caller_in(&hello[..length]).ok_or(io::ErrorKind::InvalidData)?;

    let ((questions, to_caller), (answers, to_callee)) = (caller.split(), callee.split());
    let there = carry(&network, [from, to], questions, to_callee);
    let back = carry(&network, [to, from], answers, to_caller);
    tokio::try_join!(there, back).map(drop)
}

async fn carry(
    network: &Network,
    route: [MemberId; 2],
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
) -> io::Result<()> {
    let (wire, mut arrivals) = mpsc::channel(CHUNKS_MAX);
    let send = async move {
        let mut buffer = vec![0; CHUNK_BYTES_MAX];
        while let Ok(length @ 1..) = source.read(&mut buffer).await {
            let sent_at = Instant::now();
            while network.loses(route, length) {
                if sent_at.elapsed() > LOSS_TIME_MAX {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                sleep(NEWS_EVERY).await;
            }
            let (passed_at, delay) = network.book(route, length);
            wait_for(passed_at).await;
            let _ = wire.send((passed_at + delay, buffer[..length].to_vec())).await;
        }
        Ok(())
    };
    let deliver = async {
        while let Some((due, chunk)) = arrivals.recv().await {
            wait_for(due).await;
            sink.write_all(&chunk).await?;
        }
        sink.shutdown().await
    };
    tokio::try_join!(send, deliver).map(drop)
}

/// A timer would round even a time that has come up to the next millisecond.
async fn wait_for(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}
