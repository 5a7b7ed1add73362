//! Measures the log alone: a group of peers in one process, offered commands at a steady rate.
//!
//! `cargo run --release -p interlock-peer --example load -- members=5 rate=30000 seconds=5`
//!
//! Further settings: `bytes`, `tls=1`, `huge_mb` (one such command midway),
//! `stop_leader=1` (midway), `absent=1` (a follower is down until midway), and `readers` (so many on
//! each member pass one barrier after another).

use std::collections::HashMap;
use std::error::Error;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_peer::{Authority, GroupId, Peer, PeerConfig, Repeats, Timing, Tls};
use interlock_writeset::MemberId;
use parking_lot::Mutex;

type Outcome<T> = Result<T, Box<dyn Error>>;

fn setting(name: &str, default: u64) -> u64 {
    let value = |argument: String| argument.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
    std::env::args().find_map(value).unwrap_or(default)
}

fn found(dir: &std::path::Path) -> Outcome<Vec<PeerConfig>> {
    let (group, host) = (GroupId(rand::random()), rand::random_range(1..255));
    let member = |id| (MemberId(id), format!("127.{host}.0.2:{}", 16000 + id));
    let members: Vec<_> = (1..=setting("members", 5)).map(member).collect();
    let authority = Authority::new(group)?;
    let expires = std::time::SystemTime::now() + Duration::from_secs(24 * 3600);
    let save = |name: String, pem: &str| fs::write(dir.join(&name), pem).map(|()| dir.join(name));
    let configure = |(id, address): &(MemberId, String)| {
        let own = authority.member(*id, expires)?;
        let tls = Tls {
            authority: save("authority".into(), &authority.credentials.certificate)?,
            certificate: save(format!("{id}.certificate"), &own.certificate)?,
            key: save(format!("{id}.key"), &own.key)?,
        };
        let log_dir = dir.join(id.to_string());
        interlock_peer::found(&log_dir, group, &members, members.len())?;
        Ok(PeerConfig {
            id: *id,
            group,
            log_dir,
            holds_state: true,
            disk_trust: Default::default(),
            listen: address.parse()?,
            advertise: None,
            seeds: Vec::new(),
            tls: (setting("tls", 0) == 1).then_some(tls),
            retention_bytes: 1 << 30,
            retention_follows_room: false,
            timing: Timing::default(),
            real_time_cores: Vec::new(),
            blocked: Vec::new(),
        })
    };
    members.iter().map(configure).collect()
}

/// Reads the log, and notes how long this peer's own commands took. Each opens with its time.
async fn follow(peer: Peer, start: Instant, latencies: Arc<Mutex<Vec<Duration>>>) {
    let (mut reader, mut repeats) = (peer.reader(0), Repeats::default());
    while let Ok(entries) = reader.next(1 << 20).await {
        let now = start.elapsed();
        let proposals = entries.into_iter().filter_map(|entry| entry.proposal);
        let own = proposals.filter(|it| repeats.admit(it) && it.incarnation == peer.incarnation());
        let sent = own.flat_map(|it| it.commands).filter_map(|it| it.first_chunk().copied());
        latencies.lock().extend(sent.map(|at| now - Duration::from_nanos(u64::from_le_bytes(at))));
    }
}

/// Passes barriers, and notes how long each took.
async fn read(peer: Peer, latencies: Arc<Mutex<Vec<Duration>>>) {
    loop {
        let began = Instant::now();
        peer.read_index().await;
        latencies.lock().push(began.elapsed());
    }
}

/// How many there were a second, and how long they took.
fn summary(latencies: &Mutex<Vec<Duration>>, seconds: u64) -> String {
    let mut latencies = std::mem::take(&mut *latencies.lock());
    latencies.sort();
    let at = |permille: usize| latencies.get(latencies.len().saturating_sub(1) * permille / 1000);
    let [median, p99, max] = [500, 990, 1000].map(|it| at(it).copied().unwrap_or_default());
    format!("{}/s p50 {median:.2?} p99 {p99:.2?} max {max:.1?}", latencies.len() as u64 / seconds)
}

/// Each thread's time on a core and the times it was put on one, summed by name.
fn usage() -> Outcome<HashMap<String, (i64, i64)>> {
    let mut sums = HashMap::<String, (i64, i64)>::new();
    for task in fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        let line = fs::read_to_string(path.join("schedstat")).unwrap_or_default();
        let fields: Vec<i64> = line.split_whitespace().flat_map(str::parse).collect();
        if let ([nanos, _, runs], Ok(name)) = (&fields[..], fs::read_to_string(path.join("comm"))) {
            let sum = sums.entry(name.trim().into()).or_default();
            *sum = (sum.0 + nanos, sum.1 + runs);
        }
    }
    Ok(sums)
}

#[tokio::main(flavor = "multi_thread", worker_threads = 2)]
async fn main() -> Outcome<()> {
    let dir = tempfile::tempdir()?;
    let configs = found(dir.path())?;
    let mut peers = configs.iter().cloned().map(Peer::start).collect::<Result<Vec<_>, _>>()?;
    for peer in &peers {
        peer.status().wait_for(|status| status.has_quorum && !status.suspect).await?;
    }
    peers[0].hand_over(Some(MemberId(1))).await?;
    let absent = (setting("absent", 0) == 1).then(|| peers.pop()).flatten();
    absent.iter().for_each(Peer::shutdown);
    let (start, latencies) = (Instant::now(), Arc::default());
    peers
        .iter()
        .for_each(|peer| drop(tokio::spawn(follow(peer.clone(), start, Arc::clone(&latencies)))));
    let barriers = Arc::default();
    for peer in peers.iter().cycle().take(peers.len() * setting("readers", 0) as usize) {
        tokio::spawn(read(peer.clone(), Arc::clone(&barriers)));
    }

    let (rate, seconds) = (setting("rate", 30_000), setting("seconds", 5));
    let (before, term) = (usage()?, peers[1].status().borrow().term);
    let command = |bytes: u64| {
        let mut command = vec![0; bytes as usize];
        command[..8].copy_from_slice(&(start.elapsed().as_nanos() as u64).to_le_bytes());
        command.into()
    };
    let (bytes, mut sent, mut is_midway_past) = (setting("bytes", 400), 0, false);
    while start.elapsed().as_secs() < seconds {
        while sent < start.elapsed().as_micros() as u64 * rate / 1_000_000 {
            peers[sent as usize % peers.len()].propose(command(bytes));
            sent += 1;
        }
        if !is_midway_past && start.elapsed() > Duration::from_secs(seconds) / 2 {
            is_midway_past = true;
            if setting("huge_mb", 0) > 0 {
                peers[1].propose(command(setting("huge_mb", 0) << 20));
            }
            if setting("stop_leader", 0) == 1 {
                drop(tokio::task::spawn_blocking({
                    let leader = peers.remove(0);
                    move || leader.shutdown()
                }));
            }
            if absent.is_some() {
                tokio::spawn(rejoin(configs[peers.len()].clone()));
            }
        }
        std::thread::sleep(Duration::from_micros((1_000_000 / (rate + 10)).max(100)));
    }

    let (after, figures) = (usage()?, peers[1].log_figures());
    let elections = peers[1].status().borrow().term - term;
    print!("{}; barriers {}", summary(&latencies, seconds), summary(&barriers, seconds));
    print!(", {elections} elections; a follower flushes {}/s", figures.flushes / seconds);
    print!(" in {} us; in all:", figures.flush_micros / figures.flushes.max(1));
    for name in ["consensus", "log-write", "log-tend"] {
        let (nanos, runs) = (after[name].0 - before[name].0, after[name].1 - before[name].1);
        let percent = nanos as f64 / seconds as f64 / 1e7;
        print!(" {name} {percent:.1}% {} wakes/s", runs / seconds as i64);
    }
    println!();
    peers.iter().for_each(Peer::shutdown);
    Ok(())
}

async fn rejoin(config: PeerConfig) {
    let started = Instant::now();
    let peer = Peer::start(config).expect("it ran before");
    let _ = peer.status().wait_for(|status| !status.suspect).await;
    println!(
        "caught up on {} MB in {:.2?}",
        peer.log_figures().size_bytes >> 20,
        started.elapsed()
    );
    std::future::pending::<()>().await;
}
