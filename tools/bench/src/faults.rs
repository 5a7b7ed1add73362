//! What the scenarios do to members, and when. Each leaves its group whole again.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use interlock_dev::{DevGroup, Disk, Link, MemberId, map_in_parallel, wait_until};
use rand::seq::IndexedRandom;

use crate::report::grouped;
use crate::stage::Stage;
use crate::surge;

/// A member that takes longer than this to come back has failed the scenario.
const RETURN_TIME_MAX: Duration = Duration::from_secs(900);

/// The share of the offered rate that a slow member can apply.
const SLOW_SHARE: f64 = 0.8;

/// What a slow disk adds to each flush: first as an overloaded volume does, then as a dying one.
const FLUSH_DELAYS_MS: [u32; 2] = [50, 500];

/// What a slow link adds each way, as between two continents.
const LINK_DELAY_MS: u32 = 50;

/// How long a stuttering member is frozen, and then how long it runs.
const STUTTER: Duration = Duration::from_millis(100);

/// With random faults, how long one lasts, and the share of the groups that suffer one at a time.
const RANDOM_FAULT: Duration = Duration::from_secs(4);
const RANDOM_FAULT_SHARE: f64 = 0.15;

pub struct Scene<'a> {
    pub stage: &'a Stage,
    pub groups: &'a [DevGroup],
    /// Sales offered each second.
    pub rate: f64,
}

impl Scene<'_> {
    fn group(&self) -> &DevGroup {
        &self.groups[0]
    }

    /// Sleeps until so many sixths of the run have passed.
    fn at_sixth(&self, sixths: u64) {
        self.stage.sleep_until(self.stage.seconds * sixths / 6);
    }

    /// A group under load may be in an election just then.
    fn leader(&self) -> Result<MemberId> {
        let mut leader = None;
        let elected = wait_until(RETURN_TIME_MAX, || {
            leader = self.group().leader()?;
            Ok(leader.is_some())
        });
        elected.map(|()| leader)?.context("the group has no leader")
    }

    fn followers(&self) -> Result<Vec<MemberId>> {
        let (leader, mut members) = (self.leader()?, self.group().members());
        ensure!(members.len() >= 3, "this scenario needs three members or more");
        members.retain(|&id| id != leader);
        Ok(members)
    }

    fn kill_leader(&self) -> Result<MemberId> {
        let leader = self.leader()?;
        self.stage.begin_phase(format!("member {leader}, the leader, is killed"));
        self.group().kill(leader).map(|()| leader)
    }

    fn await_return(&self, members: &[MemberId]) -> Result<()> {
        let since = Instant::now();
        self.group().wait_online(members, RETURN_TIME_MAX)?;
        self.stage.note_return(since);
        Ok(())
    }

    fn restart(&self, id: MemberId) -> Result<()> {
        self.stage.begin_phase(format!("member {id} is started again"));
        self.group().start(id)?;
        self.await_return(&[id])
    }

    fn slow_down(&self, choose: impl FnOnce() -> Result<Vec<MemberId>>) -> Result<()> {
        self.at_sixth(1);
        let (members, cap) = (choose()?, ((self.rate * SLOW_SHARE) as u64).max(1));
        let names: Vec<_> = members.iter().map(MemberId::to_string).collect();
        self.stage.begin_phase(format!("member {} capped at {}/s", names.join(", "), grouped(cap)));
        members.iter().try_for_each(|&id| self.group().slow(id, cap))?;
        self.at_sixth(3);
        self.stage.begin_phase("still capped");
        self.at_sixth(5);
        self.stage.begin_phase("the cap is lifted");
        members.iter().try_for_each(|&id| self.group().slow(id, 0))?;
        self.await_return(&members)
    }
}

pub fn kill_leader(scene: &Scene) -> Result<()> {
    scene.followers()?;
    scene.at_sixth(2);
    let leader = scene.kill_leader()?;
    scene.at_sixth(4);
    scene.restart(leader)
}

/// It stays down until the load has ended, so that its return is no part of the recovery.
pub fn kill_leader_in_surge(scene: &Scene) -> Result<()> {
    scene.followers()?;
    let surge = surge::period(scene.stage.seconds);
    scene.stage.sleep_until(surge.start);
    scene.stage.begin_phase("four times the peak");
    scene.at_sixth(3);
    let leader = scene.kill_leader()?;
    scene.stage.sleep_until(surge.end);
    scene.stage.begin_phase("the load falls");
    scene.at_sixth(6);
    scene.restart(leader)
}

pub fn rejoin(scene: &Scene) -> Result<()> {
    scene.at_sixth(1);
    let id = scene.followers()?[0];
    scene.stage.begin_phase(format!("member {id} is killed"));
    scene.group().kill(id)?;
    scene.at_sixth(3);
    scene.restart(id)
}

pub fn wipe(scene: &Scene) -> Result<()> {
    scene.at_sixth(1);
    let id = scene.followers()?[0];
    scene.stage.begin_phase(format!("member {id} loses its disk"));
    scene.group().wipe(id)?;
    scene.at_sixth(2);
    scene.restart(id)
}

pub fn slow_member(scene: &Scene) -> Result<()> {
    scene.slow_down(|| Ok(vec![scene.followers()?[0]]))
}

pub fn slow_leader(scene: &Scene) -> Result<()> {
    scene.slow_down(|| Ok(vec![scene.leader()?]))
}

pub fn slow_majority(scene: &Scene) -> Result<()> {
    let majority = scene.group().members().len() / 2 + 1;
    scene.slow_down(|| Ok(scene.followers()?[..majority].to_vec()))
}

/// Strikes the leader, which must hand over and is a slow follower from then on.
pub fn slow_disk(scene: &Scene) -> Result<()> {
    scene.followers()?;
    scene.at_sixth(1);
    let (group, id) = (scene.group(), scene.leader()?);
    for (flush_delay_ms, until) in FLUSH_DELAYS_MS.into_iter().zip([3, 5]) {
        scene.stage.begin_phase(format!("member {id} takes {flush_delay_ms} ms to flush"));
        group.set_disk(id, Disk { flush_delay_ms, failure: None })?;
        scene.at_sixth(until);
    }
    scene.stage.begin_phase("its disk is mended");
    group.set_disk(id, Disk::default())?;
    scene.await_return(&[id])
}

/// Strikes the leader too. The link is first long, and then too narrow for the log.
pub fn slow_link(scene: &Scene) -> Result<()> {
    let (group, id, followers) = (scene.group(), scene.leader()?, scene.followers()?.len());
    let sent_bytes = || anyhow::Ok(group.admin(id)?.status()?.log.sent_bytes);
    scene.at_sixth(0);
    let (before, since) = (sent_bytes()?, Instant::now());
    scene.at_sixth(1);
    let sent_to_each = sent_bytes()?.saturating_sub(before) as f64 / followers as f64;
    let cap = ((SLOW_SHARE * sent_to_each / since.elapsed().as_secs_f64()) as u64).max(1);

    scene.stage.begin_phase(format!("member {id} is {LINK_DELAY_MS} ms away"));
    group.set_link(id, Link { delay_ms: LINK_DELAY_MS, ..Link::default() })?;
    scene.at_sixth(3);
    scene.stage.begin_phase(format!("its link carries {} kB/s", grouped(cap / 1000)));
    group.set_link(id, Link { bytes_per_s: Some(cap), ..Link::default() })?;
    scene.at_sixth(5);
    scene.stage.begin_phase("its link is mended");
    group.set_link(id, Link::default())?;
    scene.await_return(&[id])
}

pub fn stutter(scene: &Scene) -> Result<()> {
    scene.at_sixth(1);
    let id = scene.followers()?[0];
    scene.stage.begin_phase(format!("member {id} is frozen half of the time"));
    while scene.stage.now() < (scene.stage.seconds * 5 / 6) as f64 {
        scene.group().pause(id)?;
        thread::sleep(STUTTER);
        scene.group().resume(id)?;
        thread::sleep(STUTTER);
    }
    scene.stage.begin_phase("it is left alone");
    scene.await_return(&[id])
}

/// Holds one member's applier back for the whole load, and times it once the machine is quiet.
pub fn backlog(scene: &Scene) -> Result<()> {
    let (group, id) = (scene.group(), scene.followers()?[0]);
    scene.stage.begin_phase(format!("member {id} all but stops applying"));
    group.slow(id, 1)?;
    scene.stage.sleep_until(scene.stage.seconds + 2);

    let applied = |id| group.status_of(id)?.applied.context("a member does not answer");
    let (from, to, since) = (applied(id)?, applied(scene.leader()?)?, Instant::now());
    group.slow(id, 0)?;
    wait_until(RETURN_TIME_MAX, || Ok(applied(id)? >= to))?;
    let (count, took) = (to.saturating_sub(from), since.elapsed().as_secs_f64());
    let (count, rate) = (grouped(count), grouped((count as f64 / took) as u64));
    scene.stage.begin_phase(format!("applied {count} in {took:.1} s: {rate}/s"));
    Ok(())
}

pub fn at_random(scene: &Scene) -> Result<()> {
    scene.at_sixth(1);
    scene.stage.begin_phase("random faults");
    let at_once = (scene.groups.len() as f64 * RANDOM_FAULT_SHARE).ceil() as usize;
    while scene.stage.now() < (scene.stage.seconds * 5 / 6) as f64 {
        let victims: Vec<_> = scene.groups.choose_multiple(&mut rand::rng(), at_once).collect();
        let done = map_in_parallel(&victims, at_once, |group| random_fault(scene.stage, group));
        done.into_iter().collect::<Result<()>>()?;
    }
    scene.stage.begin_phase("no more faults");
    Ok(())
}

fn random_fault(stage: &Stage, group: &DevGroup) -> Result<()> {
    type Step = fn(&DevGroup, MemberId) -> Result<()>;
    const FAULTS: [(&str, Step, Step); 5] = [
        ("killed", DevGroup::kill, DevGroup::start),
        ("wiped", DevGroup::wipe, DevGroup::start),
        ("frozen", DevGroup::pause, DevGroup::resume),
        ("cut off", |group, id| group.partition(&[id]), |group, _| group.heal()),
        ("slowed", |group, id| group.slow(id, 10), |group, id| group.slow(id, 0)),
    ];
    let (what, inflict, lift) = FAULTS[rand::random_range(0..FAULTS.len())];
    let id = *group.members().choose(&mut rand::rng()).context("the group has no members")?;
    stage.note(format!("member {id} of group {} is {what}", group.number()));
    inflict(group, id)?;
    thread::sleep(RANDOM_FAULT);
    lift(group, id)?;
    group.wait_online(&[id], RETURN_TIME_MAX)
}
