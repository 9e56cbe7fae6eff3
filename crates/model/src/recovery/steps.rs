//! What each step of the recovery model does. One that is not enabled yields `None`.

use std::ops::Range;

use super::world::{CLIENTS, Crew, Disk, Entry, HOSTS, Phase, World};
use super::{Flaw, Step};

const LEARNER: usize = 3;

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn spend(allowance: &mut u8) -> Option<()> {
    allowance.checked_sub(1).map(|left| *allowance = left)
}

fn hosts(group: usize) -> Range<usize> {
    3 * group..3 * group + 3
}

pub fn take(flaw: Option<Flaw>, world: &mut World, step: Step) -> Option<()> {
    match step {
        Step::Commit { group, client, is_late } => commit(flaw, world, group, client, is_late),
        Step::Deliver(client) => deliver(flaw, world, client),
        Step::Rot(group) => {
            require(world.crews[group].phase == Phase::Serving)?;
            world.crews[group] = Crew::default();
            world.disks[hosts(group).start].log.push(Entry::Unreadable);
            spend(&mut world.left.rotten_entries)
        }
        Step::Learn => {
            require(world.crews[0].phase == Phase::Serving && world.disks[LEARNER].log.is_empty())?;
            world.disks[LEARNER].log.clone_from(&world.crews[0].log);
            spend(&mut world.left.learners)
        }
        Step::Move => move_on(world),
        Step::Stop(group) => require(std::mem::take(&mut world.crews[group]).phase != Phase::Stopped),
        Step::PutBack(host) => {
            require(host < 3)?;
            replace_disk(world, host, Disk::first()).and_then(|()| spend(&mut world.left.old_disks))
        }
        Step::Empty(host) => {
            replace_disk(world, host, Disk::default()).and_then(|()| spend(&mut world.left.empty_disks))
        }
        Step::Unmount(host) => {
            // It matters only once the session has left the first crew, and that has been put back.
            require(host >= 3 && world.left.old_disks == 0 && world.returned == 0)?;
            require(world.absent[host].replace(world.disks[host].clone()).is_none())?;
            replace_disk(world, host, Disk::default()).and_then(|()| spend(&mut world.left.absent_disks))
        }
        Step::Mount(host) => mount(flaw, world, host),
        Step::Reform { group, term } => reform(flaw, world, group, term),
        Step::Hear { client, group } => {
            let (crew, client) = (&world.crews[group], &mut world.clients[client]);
            (client.heard, client.highest) = (client.heard | 1 << crew.term, client.highest.max(crew.term));
            require(crew.term > 0)
        }
        Step::Lie(group) => {
            require(world.crews[group].phase == Phase::Unconfirmed)?;
            world.refused |= flaw == Some(Flaw::BelieveStrangers);
            spend(&mut world.left.lies)
        }
        Step::Confirm { group, present, silent } => confirm(flaw, world, group, present, silent),
        Step::Release { group, host } => release(flaw, world, group, host),
    }
}

fn append(world: &mut World, group: usize, entry: Entry) {
    world.crews[group].log.push(entry);
    let Crew { log, members, .. } = world.crews[group].clone();
    for host in (0..HOSTS).filter(|host| members >> host & 1 == 1) {
        overwrite(world, host, Disk { log: log.clone(), is_tombstone: false });
    }
}

/// The system itself changes a disk.
fn overwrite(world: &mut World, host: usize, disk: Disk) {
    let before = std::mem::replace(&mut world.disks[host], disk);
    let is_gone = |seen: &[Entry]| before.holds(seen) && !world.disks.iter().any(|disk| disk.holds(seen));
    world.deleted_last_copy |= world.clients.iter().any(|client| is_gone(&client.seen));
}

/// A fault does. The model leaves out the repair of a running crew, which `crate::crew` checks.
fn replace_disk(world: &mut World, host: usize, disk: Disk) -> Option<()> {
    require(world.crews[host / 3].phase == Phase::Stopped && world.disks[host] != disk)?;
    world.disks[host] = disk;
    Some(())
}

/// The model leaves out the time that the host takes to find the other crew and contradict it.
fn mount(flaw: Option<Flaw>, world: &mut World, host: usize) -> Option<()> {
    let disk = world.absent[host].take()?;
    let other = &mut world.crews[1 - host / 3];
    let is_contradicted = other.phase == Phase::Serving && !other.log.starts_with(disk.known_commits());
    if is_contradicted && flaw != Some(Flaw::AskOnlyOnce) {
        *other = Crew::default();
    }
    world.returned |= 1 << host;
    replace_disk(world, host, disk)
}

/// Whether the client's hello is a complete record for a crew of this term.
fn is_final(flaw: Option<Flaw>, world: &World, client: usize, term: u8) -> bool {
    let client = &world.clients[client];
    term == 0
        || if flaw == Some(Flaw::ShutOutByTerm) {
            client.highest >= term
        } else {
            client.heard >> term & 1 == 1
        }
}

fn commit(flaw: Option<Flaw>, world: &mut World, group: usize, client: usize, is_late: bool) -> Option<()> {
    let (crew, it) = (&world.crews[group], &world.clients[client]);
    require(crew.phase == Phase::Serving && crew.log.starts_with(&it.seen) && it.late.is_none())?;
    require(is_final(flaw, world, client, crew.term))?;
    let number = world.left.inputs;
    spend(&mut world.left.inputs)?;
    append(world, group, Entry::Input(number));
    let (crew, it) = (&world.crews[group], &mut world.clients[client]);
    if is_late {
        it.late = Some((crew.log.clone(), crew.term, it.heard));
    } else {
        it.seen.clone_from(&crew.log);
    }
    Some(())
}

fn deliver(flaw: Option<Flaw>, world: &mut World, client: usize) -> Option<()> {
    let client = &mut world.clients[client];
    let (log, term, round) = client.late.take()?;
    if if flaw == Some(Flaw::ShutOutByTerm) { term >= client.highest } else { round == client.heard } {
        client.seen = log;
    }
    Some(())
}

fn move_on(world: &mut World) -> Option<()> {
    spend(&mut world.left.moves)?;
    let crew = std::mem::take(&mut world.crews[0]);
    require(
        crew.phase == Phase::Serving && hosts(1).all(|host| crew.log.starts_with(&world.disks[host].log)),
    )?;
    let former = crew.members;
    world.crews[1] = Crew { members: 0b111_000, ..crew };
    append(world, 1, Entry::Move);
    for host in hosts(0).filter(|host| former >> host & 1 == 1) {
        overwrite(world, host, Disk { log: world.crews[1].log.clone(), is_tombstone: true });
    }
    Some(())
}

fn reform(flaw: Option<Flaw>, world: &mut World, group: usize, term: u8) -> Option<()> {
    require(world.crews[group].phase == Phase::Stopped && world.drawn >> term & 1 == 0)?;
    let mut logs: Vec<_> = world.disks[hosts(group)].iter().filter(|disk| !disk.log.is_empty()).collect();
    logs.sort_by_key(|disk| disk.rank());
    require(!logs.iter().any(|disk| disk.is_tombstone) && logs.last()?.group() == group)?;
    let lacked_disk = logs.len() < 3;
    let is_readable = |disk: &Disk| !disk.log.contains(&Entry::Unreadable);
    if !is_readable(logs.last()?) && !lacked_disk && flaw != Some(Flaw::InsistOnLongestLog) {
        logs.pop();
    }
    let best = logs.last().copied()?.clone();
    if logs.len() < 2 || !is_readable(&best) {
        world.refused = true;
        return Some(());
    }
    require(term > best.rank().0)?;
    world.drawn |= 1 << term;

    // A host that holds more does not join.
    let joins = |&host: &usize| best.log.starts_with(world.disks[host].served());
    let members = hosts(group).filter(joins).fold(0u8, |members, host| members | 1 << host);
    require(members.count_ones() >= 2)?;
    world.crews[group] = Crew { phase: Phase::Unconfirmed, term, log: best.log, members, confirmers: 0 };
    append(world, group, Entry::Recovery(term));
    Some(())
}

fn confirm(flaw: Option<Flaw>, world: &mut World, group: usize, present: u8, silent: usize) -> Option<()> {
    let crew = &world.crews[group];
    let clients = || (0..CLIENTS).filter(|client| present >> client & 1 == 1);
    require(crew.phase == Phase::Unconfirmed && clients().all(|it| is_final(flaw, world, it, crew.term)))?;
    if clients().any(|client| !crew.log.starts_with(&world.clients[client].seen)) {
        world.refused = true;
        return Some(());
    }
    require(world.left.connected & !present == 0 || flaw == Some(Flaw::TrustOneClient))?;

    // The silent hosts are the ones that would have objected.
    let objects = |&host: &usize| !crew.log.starts_with(world.disks[host].known_commits());
    let is_unopposed = hosts(1 - group).filter(objects).count() <= silent;
    require(match flaw {
        Some(Flaw::AskOnlyTheCrew) => true,
        Some(Flaw::TrustSilence) => is_unopposed,
        _ => is_unopposed && silent == 0,
    })?;
    let term = crew.term;
    (world.crews[group].phase, world.crews[group].confirmers) = (Phase::Serving, present);
    append(world, group, Entry::Confirmed(term));
    Some(())
}

fn release(flaw: Option<Flaw>, world: &mut World, group: usize, host: usize) -> Option<()> {
    let (crew, disk) = (&world.crews[group], &world.disks[host]);
    let is_free = world.crews.iter().all(|crew| crew.members >> host & 1 == 0);
    require(
        crew.phase != Phase::Stopped
            && host / 3 != group
            && is_free
            && !disk.log.is_empty()
            && !disk.is_tombstone,
    )?;
    let judged = if flaw == Some(Flaw::ReleaseAnyLog) { disk.known_commits() } else { disk.served() };
    require(crew.log.starts_with(judged))?;
    // The learner is never asked to vote, so its tombstone can be left out.
    let left = if host < 3 { Disk { log: crew.log.clone(), is_tombstone: true } } else { Disk::default() };
    overwrite(world, host, left);
    Some(())
}
