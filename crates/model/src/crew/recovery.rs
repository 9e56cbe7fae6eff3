//! Restarts, retirement, and the re-forming of a crew that has lost its majority.

use super::state::{Ballot, Crew, Host, HostId, Members, News, Role, Survey, Term, World};
use super::state::{crews, end, in_force};
use super::{CrewModel, Enabled, Flaw, require, shortcut, spend};

/// A re-formed crew's term skips to the next multiple of this, past any term that no disk remembers.
pub const EPOCH: Term = 16;

/// The host gives up its identity for good.
fn seal(model: &CrewModel, world: &mut World, id: HostId) {
    if model.shortcut.is_some() && world.host(id).role != Role::Recovered {
        world.host_mut(id).survivor = Some(shortcut::survivor(world, id));
    }
    let host = world.host_mut(id);
    if host.role != Role::Recovered {
        host.incarnation += 1;
    }
    (host.role, host.term, host.vote, host.synced) = (Role::Recovered, 0, None, host.log.len());
}

/// `entries` is how much of the log the disk has, if not all that was synced.
pub fn restart(model: &CrewModel, world: &mut World, by: HostId, entries: Option<usize>) -> Enabled {
    let host = world.host_mut(by);
    host.log.truncate(entries.unwrap_or(host.synced));
    host.synced = host.log.len();
    host.applied = in_force(&host.log, host.applied);
    (host.term, host.vote, host.survey, host.survivor) = (0, None, None, None);
    if model.has(Flaw::ReuseIdentity) {
        (host.role, host.term) = (Role::Follower, end(&host.log).term);
    } else {
        (host.role, host.incarnation) = (Role::Recovered, host.incarnation + 1);
    }
    Some(())
}

fn news(model: &CrewModel, host: &Host) -> Option<News> {
    let Some((at, mut crew)) = crews(&host.log).next() else {
        return host.tombstone.filter(|_| !model.has(Flaw::IgnoreTombstones));
    };
    let settled = !host.has_pending_change();
    if !settled && !crew.is_joint() && !model.has(Flaw::ForgetOutgoing) {
        // Until the removal commits, the outgoing half can still elect a leader and commit by itself.
        crew = host.crew();
    }
    Some(News { at, settled: settled && !crew.is_joint(), crew })
}

/// A removed member gives up its log once every voter of the new crew has applied the removal.
pub fn retire(world: &mut World, by: HostId) -> Enabled {
    let own = crews(&world.host(by).log).next()?.0;
    let applied = |host: &Host| crews(&host.log[..host.applied]).next();
    let (at, crew) = world.hosts.iter().filter_map(applied).max()?;
    require(at >= own && !crew.is_joint() && !crew.all().meets(Members::on(by)))?;
    require(crew.all().hosts().all(|voter| applied(world.host(voter)) == Some((at, crew))))?;
    let host = world.host_mut(by);
    let tombstone = Some(News { at, settled: true, crew });
    *host = Host { incarnation: host.incarnation + 1, tombstone, ..Host::default() };
    Some(())
}

pub fn expire_tombstone(world: &mut World, by: HostId) -> Enabled {
    spend(&mut world.left.expired_tombstones)?;
    world.host_mut(by).tombstone.take().map(drop)
}

/// A real member seals only once it sees a majority dead. Here anyone may, at any time, which shows
/// that safety does not rest on that judgement.
pub fn begin_survey(model: &CrewModel, world: &mut World, by: HostId) -> Enabled {
    spend(&mut world.left.surveys)?;
    let about = news(model, world.host(by))?;
    survey(model, world, by, about)
}

fn survey(model: &CrewModel, world: &mut World, by: HostId, about: News) -> Enabled {
    require(about.crew.all().meets(Members::on(by)))?;
    world.host_mut(by).survey = Some(Survey { about, ..Survey::default() });
    seal(model, world, by);
    ask(model, world, by, by)
}

pub fn ask(model: &CrewModel, world: &mut World, by: HostId, of: HostId) -> Enabled {
    let mut open = world.host(by).survey?;
    require(!open.fresh.meets(Members::on(of)))?;
    if let Some(newer) = news(model, world.host(of)).filter(|news| *news > open.about) {
        return survey(model, world, by, newer);
    }
    seal(model, world, of);
    let asked = world.host(of);
    open.survivors[of.index()] = asked.survivor;
    open.logs[of.index()] = (!asked.log.is_empty()).then(|| end(&asked.log));
    open.fresh = open.fresh.with(world.identity(of));
    world.host_mut(by).survey = Some(open);
    Some(())
}

pub fn reform(model: &CrewModel, world: &mut World, by: HostId) -> Enabled {
    let me = world.identity(by);
    let Survey { about: News { crew: old, at, .. }, fresh, logs, survivors } =
        world.host_mut(by).survey.take()?;
    let answered: Members = fresh.hosts().map(Members::on).collect();
    let enough = model.has(Flaw::SurveyMajority) && old.has_quorum(answered);
    require(old.all().without(answered).count() == 0 || enough)?;
    let with_log = HostId::all().filter(|host| logs[host.index()].is_some()).map(Members::on).collect();
    require(old.has_quorum(with_log) || model.has(Flaw::RecoverFromMinority))?;
    let (log_end, founder) = HostId::all().map(|host| (logs[host.index()], host)).max()?;
    require(founder == by)?;

    let renew = |half: Members| half.hosts().map(|host| fresh.among(Members::on(host))).collect();
    let crew = Crew { incoming: renew(old.incoming), outgoing: renew(old.outgoing) };
    let term = (log_end?.term.max(at.term) / EPOCH + 1) * EPOCH;
    world.trusted.retain(|founding| *founding != (term, by));
    if model.shortcut.is_some_and(|rule| rule.applies(world, old, &survivors)) {
        world.trusted.push((term, by));
    }
    let host = world.host_mut(by);
    (host.role, host.term, host.vote) = (Role::Pledged, term, Some(by));
    world.ballots.retain(|ballot| (ballot.candidate, ballot.term) != (by, term));
    world.ballots.push(Ballot { term, candidate: by, end: log_end?, crew, founding: true, votes: me });
    Some(())
}
