//! Members agree on one log over real sockets and disks.

use bytes::Bytes;
use interlock_peer::Authority;
use interlock_writeset::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::group::{Group, soon, until};

#[tokio::test]
async fn commands_count_once_and_in_order_through_the_loss_of_two_leaders() {
    let mut group = Group::start(5).await;
    let mut proposed = 0u32;
    for _ in 0..2 {
        let leader = group.settled().await;
        for step in 0..2000 {
            if step == 1000 {
                group.stop(leader);
            }
            for id in group.running() {
                group.peer(id).propose([id as u32, proposed].map(u32::to_be_bytes).concat().into());
            }
            proposed += 1;
        }
    }
    for id in group.running() {
        group.commit(id, format!("last from {id}")).await;
    }

    let log = group.commands(group.running()[0]).await;
    for id in group.running() {
        assert_eq!(group.commands(id).await, log);
        let own = log.iter().filter_map(|command| command.strip_prefix(&(id as u32).to_be_bytes()));
        assert!(own.eq((0..proposed).map(u32::to_be_bytes)));
    }
}

#[tokio::test]
async fn a_group_that_was_all_down_comes_back_with_every_commit() {
    for members in [1, 2, 3] {
        let mut group = Group::start(members).await;
        group.commit(members, "before").await;
        (1..=members).for_each(|id| group.stop(id));
        let group = group.started(members).await;
        assert_eq!(group.commands(1).await, [Bytes::from("before")]);
    }
}

#[tokio::test]
async fn a_huge_command_arrives_whole_over_tls() {
    let mut group = Group::found(3);
    group.authority = Some(Authority::new(group.id).unwrap());
    let group = group.started(3).await;
    let follower = group.settled().await % 3 + 1;
    let huge: Bytes = (0..8u32 << 20).flat_map(u32::to_le_bytes).collect();
    group.commit(follower, huge.clone()).await;
    group.commit(follower, "small").await;
    for id in 1..=3 {
        assert!(group.commands(id).await == [huge.clone(), "small".into()]);
    }
}

#[tokio::test]
async fn a_leader_that_is_cut_off_answers_no_read_until_it_has_the_new_commits() {
    let group = Group::start(3).await;
    let old = group.settled().await;
    let others: Vec<u64> = (1..=3).filter(|&id| id != old).collect();
    group.peer(old).block(&others.iter().map(|&id| MemberId(id)).collect::<Vec<_>>());
    others.iter().for_each(|&id| group.peer(id).block(&[MemberId(old)]));
    group.commit(others[0], "behind its back").await;

    let needed = group.peer(others[0]).log_figures().readable;
    let peer = group.peer(old).clone();
    let read = tokio::spawn(async move { peer.read_index().await });
    until("it reports no quorum", || !group.status(old).has_quorum).await;
    assert!(!read.is_finished());
    (1..=3).for_each(|id| group.peer(id).block(&[]));
    assert!(soon("the read", read).await.unwrap() >= needed);
}

#[tokio::test]
async fn the_lead_moves_on_request() {
    let group = Group::start(3).await;
    let successor = group.settled().await % 3 + 1;
    group.peer(successor).hand_over(Some(MemberId(successor))).await.unwrap();
    group.peer(successor).hand_over(None).await.unwrap();
    assert!(group.peer(1).hand_over(Some(MemberId(9))).await.is_err());
}

#[tokio::test]
async fn notes_and_streams_name_their_sender() {
    let mut group = Group::found(2);
    group.authority = Some(Authority::new(group.id).unwrap());
    let group = group.started(2).await;
    let (mut notes, mut streams) = (group.peer(2).listen(5), group.peer(2).streams());
    group.peer(1).tell(None, 5, "psst".into());
    assert_eq!(soon("a note", notes.recv()).await, Some((MemberId(1), "psst".into())));

    let mut opened = group.peer(1).open_stream(MemberId(2)).await.unwrap();
    opened.write_u8(42).await.unwrap();
    opened.flush().await.unwrap();
    let (from, mut accepted) = soon("a stream", streams.recv()).await.unwrap();
    assert_eq!((from, accepted.read_u8().await.unwrap()), (MemberId(1), 42));
}

#[tokio::test]
async fn a_relay_carries_notes_and_streams_over_tls_until_the_link_is_back() {
    let mut group = Group::found(3);
    group.authority = Some(Authority::new(group.id).unwrap());
    let group = group.started(3).await;
    let (mut notes, mut streams) = (group.peer(2).listen(5), group.peer(2).streams());
    group.peer(1).block(&[MemberId(2)]);
    group.peer(2).block(&[MemberId(1)]);
    until("a note arrives", || {
        group.peer(1).suggest_relay(MemberId(2), MemberId(3));
        group.peer(1).tell(Some(MemberId(2)), 5, "psst".into());
        notes.try_recv().ok() == Some((MemberId(1), "psst".into()))
    })
    .await;

    let open = async {
        loop {
            match group.peer(1).open_stream(MemberId(2)).await {
                Ok(opened) => return opened,
                Err(_) => tokio::task::yield_now().await,
            }
        }
    };
    let mut opened = soon("a stream opens", open).await;
    let (from, mut accepted) = soon("a stream", streams.recv()).await.unwrap();
    accepted.write_u8(42).await.unwrap();
    accepted.flush().await.unwrap();
    assert_eq!((from, soon("a byte", opened.read_u8()).await.unwrap()), (MemberId(1), 42));

    (1..=2).for_each(|id| group.peer(id).block(&[]));
    until("the link is direct", || group.peer(1).relayed().is_empty()).await;
}
