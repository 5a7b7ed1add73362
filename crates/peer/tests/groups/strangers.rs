//! Callers that must be turned away, and must do no harm.

use interlock_peer::{Authority, GroupId, Peer, PeerConfig, PeerError};
use interlock_writeset::MemberId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::group::{Group, soon, until};

/// Starts a peer that thinks it is member 3, with a founder's log and an address of its own.
fn impostor(group: &Group, config: PeerConfig) -> Peer {
    let log_dir = group.path("impostor");
    let members: Vec<_> = (1..=3).map(|id| (MemberId(id), group.address(id).to_string())).collect();
    interlock_peer::found(&log_dir, config.group, &members, members.len()).unwrap();
    Peer::start(PeerConfig { log_dir, listen: group.address(9), ..config }).unwrap()
}

async fn is_told(peer: &Peer, reason: &str) {
    let status = peer.status();
    until(reason, || status.borrow().waiting_for.as_ref().is_some_and(|it| it.contains(reason)))
        .await;
    peer.shutdown();
}

#[tokio::test]
async fn a_member_of_another_group_is_turned_away() {
    let group = Group::start(3).await;
    let stranger = impostor(&group, PeerConfig { group: GroupId(1), ..group.config(3) });
    is_told(&stranger, "it belongs to group").await;
}

#[tokio::test]
async fn a_second_process_with_the_same_identity_is_turned_away_and_stops() {
    let group = Group::start(3).await;
    let twin = impostor(&group, group.config(3));
    until("it stops", || twin.status().borrow().failure.is_some()).await;
    assert!(twin.status().borrow().failure.as_ref().unwrap().contains("another process"));
    group.commit(3, "the first goes on").await;
    let same_disk = PeerConfig { listen: group.address(8), ..group.config(3) };
    assert!(Peer::start(same_disk).err().unwrap().to_string().contains("in use"));
}

#[tokio::test]
async fn a_certificate_from_another_authority_or_for_another_member_is_no_good() {
    let mut group = Group::found(3);
    group.authority = Some(Authority::new(group.id).unwrap());
    let mut group = group.started(3).await;
    group.stop(3);
    let borrowed = PeerConfig { tls: group.config(2).tls, ..group.config(3) };
    assert!(matches!(Peer::start(borrowed), Err(PeerError::Tls(_))));

    // It trusts the group, so only the group's check of its certificate stands in its way.
    let real = group.authority.replace(Authority::new(group.id).unwrap()).unwrap();
    let forged = group.config(3);
    std::fs::write(&forged.tls.as_ref().unwrap().authority, real.credentials.certificate).unwrap();
    let forger = impostor(&group, forged);
    assert!(forger.open_stream(MemberId(1)).await.is_err());
    forger.shutdown();
}

#[tokio::test]
async fn the_certificate_of_a_removed_member_is_no_good() {
    let mut group = Group::found(3);
    group.authority = Some(Authority::new(group.id).unwrap());
    let mut group = group.started(3).await;
    group.peer(1).remove_member(MemberId(3)).await.unwrap();
    group.commit(2, "both know").await;
    let again = group.peer(1).add_member(MemberId(3), group.address(3).to_string()).await;
    assert!(again.unwrap_err().to_string().contains("cannot be used again"));

    // It is remembered on disk.
    (1..=3).for_each(|id| group.stop(id));
    (1..=2).for_each(|id| group.run(id));
    group.commit(2, "both are back").await;
    let thief = impostor(&group, group.config(3));
    for id in 1..=2 {
        let refusal = thief.open_stream(MemberId(id)).await.err().unwrap();
        assert!(refusal.to_string().contains("was removed"), "{refusal}");
    }
    is_told(&thief, "this member was removed").await;
}

#[tokio::test]
async fn a_member_that_misses_the_commit_of_its_own_removal_reports_it_all_the_same() {
    let group = Group::found(3).started(3).await;
    group.peer(3).block(&[MemberId(1), MemberId(2)]);
    group.peer(1).remove_member(MemberId(3)).await.unwrap();
    group.peer(3).remove_member(MemberId(3)).await.unwrap();
    assert!(group.peer(3).has_removed(MemberId(3)));
}

#[tokio::test]
async fn nothing_listens_beyond_loopback_without_tls() {
    let group = Group::found(1);
    let exposed = PeerConfig { listen: "0.0.0.0:0".parse().unwrap(), ..group.config(1) };
    assert!(matches!(Peer::start(exposed), Err(PeerError::TlsRequired(_))));
}

#[tokio::test]
async fn silent_connections_are_closed_and_keep_no_member_out() {
    let mut group = Group::start(3).await;
    let mut silent = Vec::new();
    for _ in 0..300 {
        silent.push(TcpStream::connect(group.address(1)).await.unwrap());
    }
    group.stop(2);
    group.run(2);
    group.peer(2).open_stream(MemberId(1)).await.unwrap();
    for mut socket in silent {
        assert!(soon("a close", socket.read_u8()).await.is_err());
    }
}

/// Records all that a member sends when it calls, and replays it to another with damage.
#[tokio::test]
async fn damaged_handshakes_and_frames_do_no_harm() {
    let mut group = Group::found(3);
    let tap = tokio::net::TcpListener::bind(group.address(1)).await.unwrap();
    group.run(3);
    let mut hello = vec![0; 4096];
    let length = tap.accept().await.unwrap().0.read(&mut hello).await.unwrap();
    hello.truncate(length);
    group.stop(3);
    drop(tap);

    group.run(1);
    let mut dice = SmallRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mut bytes = hello.clone();
        for _ in 0..4 {
            let length = dice.random_range(0..24u32);
            bytes.extend(length.to_le_bytes().into_iter().chain([dice.random_range(0..3), 0]));
            bytes.extend((0..length).map(|_| dice.random_range(0..20u8)));
        }
        let at = dice.random_range(0..bytes.len());
        bytes[at] = dice.random();
        let mut socket = TcpStream::connect(group.address(1)).await.unwrap();
        let _ = socket.write_all(&bytes).await;
        let _ = socket.shutdown().await;
        let _ = soon("a close", socket.read_to_end(&mut bytes)).await;
    }
    (2..=3).for_each(|id| group.run(id));
    group.commit(1, "unharmed").await;
}

#[tokio::test]
async fn another_protocol_version_is_refused_by_name() {
    let mut group = Group::found(2);
    let newer = tokio::net::TcpListener::bind(group.address(2)).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = newer.accept().await {
            let _ = socket.write_all(b"ILOCKNET\x63\0\0\0\0\0\0\0").await;
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
    });
    group.run(1);
    is_told(group.peer(1), "it speaks protocol version 99").await;
}

/// Every connection to member 2 is held up for longer than a handshake is given at first.
#[tokio::test]
async fn a_member_whose_handshakes_are_very_slow_is_reached_in_the_end() {
    let mut group = Group::found(2);
    let relay = tokio::net::TcpListener::bind(group.address(2)).await.unwrap();
    let behind = group.address(9);
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = relay.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(std::time::Duration::from_millis(5500)).await;
                let mut member = TcpStream::connect(behind).await?;
                tokio::io::copy_bidirectional(&mut caller, &mut member).await
            });
        }
    });
    let _slow = Peer::start(PeerConfig { listen: behind, ..group.config(2) }).unwrap();
    group.run(1);
    group.commit(1, "it takes both").await;
}
