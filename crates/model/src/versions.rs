//! Whether a host of the earlier build can come to hold a record of the next version.
//!
//! The cluster has been raised, with any hosts left behind. Host 0 is the source throughout. Nothing is assumed of handshakes:
//! a host that restarts forgets the raise, and may be given either build.

use stateright::{Model, Property};

use crate::require;

pub const READABLE: &str = "no host of the earlier build runs on a new record";

const HOSTS: usize = 4;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    MajorityIsEnough,
    /// A report still counts after its sender has restarted and joined again.
    ReportOutlivesMember,
    /// Only an invitation is declined by a host that is too old.
    WelcomeIsNotChecked,
    StartIsNotChecked,
}

#[derive(Clone, Copy, Debug)]
pub struct VersionsModel {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    is_old: bool,
    has_accepted: bool,
    is_member: bool,
    /// The source has its word that it has heard of the raise.
    has_reported: bool,
    /// On its disk.
    has_raised_crew: bool,
    has_new_record: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    hosts: [Host; HOSTS],
    is_proposed: bool,
    is_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Restart {
        host: usize,
        is_old: bool,
    },
    Accept(usize),
    Welcome(usize),
    Report(usize),
    Propose,
    Commit,
    /// The host's log catches up with the source's.
    Append(usize),
}

impl VersionsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let World { hosts, is_proposed, is_committed } = world;
        let count = |holds: fn(&Host) -> bool| hosts.iter().filter(|it| it.is_member && holds(it)).count();
        let (members, reported, stored) =
            (count(|_| true), count(|it| it.has_reported), count(|it| it.has_raised_crew));
        match step {
            Step::Restart { host, is_old } => {
                let host = &mut hosts[host];
                require(!(is_old && host.has_raised_crew) || self.has(Flaw::StartIsNotChecked))?;
                let has_reported = host.has_reported && self.has(Flaw::ReportOutlivesMember);
                *host = Host { is_old, has_accepted: false, is_member: false, has_reported, ..*host };
            }
            Step::Accept(host) => {
                require(!(hosts[host].is_member || (hosts[host].is_old && *is_committed)))?;
                hosts[host].has_accepted = true;
            }
            // One change of crew is made at a time.
            Step::Welcome(host) => {
                let host = &mut hosts[host];
                require(host.has_accepted && is_proposed == is_committed)?;
                require(!(host.is_old && *is_committed) || self.has(Flaw::WelcomeIsNotChecked))?;
                (host.has_accepted, host.is_member) = (false, true);
            }
            Step::Report(host) => {
                require(hosts[host].is_member && !hosts[host].is_old)?;
                hosts[host].has_reported = true;
            }
            Step::Propose => {
                require(reported == members || (self.has(Flaw::MajorityIsEnough) && reported > members / 2))?;
                *is_proposed = true;
            }
            Step::Commit => {
                require(stored > members / 2)?;
                *is_committed = true;
            }
            Step::Append(host) => {
                let host = &mut hosts[host];
                require(host.is_member)?;
                (host.has_raised_crew, host.has_new_record) = (*is_proposed, *is_committed);
            }
        }
        Some(())
    }
}

impl Model for VersionsModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let host = |number| Host { is_old: number > 0, is_member: number < 3, ..Host::default() };
        vec![World { hosts: std::array::from_fn(host), ..World::default() }]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Propose, Step::Commit]);
        steps.extend((0..HOSTS).flat_map(|host| [Step::Report(host), Step::Append(host)]));
        for host in 1..HOSTS {
            steps.extend([false, true].map(|is_old| Step::Restart { host, is_old }));
            steps.extend([Step::Accept(host), Step::Welcome(host)]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(READABLE, |_, it| {
                it.hosts.iter().all(|it| !(it.is_old && it.has_new_record))
            }),
            Property::<Self>::sometimes("three hosts have new records beside an old one", |_, it| {
                it.hosts.iter().filter(|it| it.has_new_record).count() == 3
                    && it.hosts.iter().any(|it| it.is_old)
            }),
        ]
    }
}
