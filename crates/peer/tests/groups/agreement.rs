use bytes::Bytes;

use crate::group::Group;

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
