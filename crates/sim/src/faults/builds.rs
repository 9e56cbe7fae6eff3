//! Upgrades the cluster to the next build while the other faults strike.
//!
//! Processes change builds both ways until the operator raises the version. That may leave some behind, as `--without-silent`
//! does. No handshake shuts those out here, so sessions must keep what is new from them by their own rule.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::next_version::as_build;
use statite_protocol::wire::{self, PeerBody, PeerMessage};
use statite_protocol::{
    Crew, Digest, EntryKind, HostId, Input, Note, ProtocolVersion, Recording, SessionId, StationInput, Time,
    Write,
};

use super::draw::{Aim, Fault, FaultKind};
use crate::event::HostEvent;
use crate::report::{Checked, ensure};
use crate::rng::{Rng, ms};
use crate::station::STATIONS;
use crate::trace::trace;
use crate::world::World;
use crate::{Intensity, Plan};

#[derive(Debug, Default)]
pub struct Builds {
    hosts: BTreeMap<HostId, ProtocolVersion>,
    /// `None` until the faults begin.
    raises_at: Option<Duration>,
    are_all_upgraded: bool,
    has_station_heard: [bool; STATIONS],
    /// The highest that each session has served at, since it last lost a tail of its log.
    sessions: BTreeMap<SessionId, (u64, ProtocolVersion)>,
}

impl Plan {
    /// The same seed's sky, load and incidents, with overlapping faults and an upgrade of the cluster.
    pub fn mixed(seed: u64) -> Self {
        let plan = Self::draw(seed);
        Self { intensity: plan.intensity.max(Intensity::Storm), is_mixed: true, ..plan }
    }

    /// The same from the last release to this build, and not from this one to the tests' next.
    pub fn mixed_with_last_release(seed: u64) -> Self {
        Self { first_version: ProtocolVersion::FIRST, ..Self::mixed(seed) }
    }

    pub(crate) fn next_version(&self) -> ProtocolVersion {
        ProtocolVersion(self.first_version.0 + 1)
    }
}

impl World {
    fn is_raised(&self) -> bool {
        self.faults.builds.raises_at.is_some_and(|at| at <= self.agenda.now())
    }

    fn build_of(&self, host: HostId) -> ProtocolVersion {
        self.faults.builds.hosts.get(&host).copied().unwrap_or(self.plan.first_version)
    }

    /// The build that this host starts with.
    pub(crate) fn draw_build(&mut self, host: HostId) -> ProtocolVersion {
        if !self.plan.is_mixed {
            return self.plan.first_version;
        }
        let share = Rng::new(Digest(self.plan.seed).chain(b"builds").0).pick(&[30, 70, 90]);
        let build = if self.is_raised() || self.rng.percent(share) {
            self.plan.next_version()
        } else {
            self.plan.first_version
        };
        match self.faults.builds.hosts.insert(host, build) {
            Some(before) if before < build => self.tally.count("hosts upgraded"),
            Some(before) if before > build => self.tally.count("hosts put back to the earlier build"),
            _ => {}
        }
        build
    }

    pub(crate) fn plan_raise(&mut self) {
        if self.plan.is_mixed {
            self.faults.builds.raises_at = Some(self.agenda.now() + self.rng.span(ms(1), self.plan.span / 2));
            // The faults are not over until the last host has been upgraded.
            self.faults.pending += 1;
        }
    }

    /// Call it at each inspection.
    pub(crate) fn continue_upgrade(&mut self) -> Checked {
        if self.faults.builds.raises_at.is_none() {
            return Ok(());
        }
        let (is_raised, hosts) = (self.is_raised(), Vec::from_iter(self.sky.hosts()));
        let outdated =
            Vec::from_iter(hosts.iter().copied().filter(|&it| self.build_of(it) == self.plan.first_version));
        let restartable = if is_raised { &outdated } else { &hosts };
        if !restartable.is_empty() && self.rng.percent(15) {
            let host = self.rng.pick(restartable);
            self.restart_for_a_build(host)?;
        }
        if !is_raised {
            return Ok(());
        }
        if outdated.is_empty() && !std::mem::replace(&mut self.faults.builds.are_all_upgraded, true) {
            self.faults.pending -= 1;
        }
        // A process that restarts has forgotten, as if its disk were old.
        for host in hosts.into_iter().filter(|it| !outdated.contains(it)) {
            if self.rng.percent(40) {
                self.later(
                    host,
                    Duration::ZERO,
                    HostEvent::Input(Input::ClusterVersion(self.plan.next_version())),
                );
            }
        }
        for station in 0..STATIONS {
            if self.rng.percent(25) {
                self.faults.builds.has_station_heard[station] = true;
                self.stations[station].process.handle(
                    Time::at(self.agenda.now()),
                    StationInput::ClusterVersion(self.plan.next_version()),
                );
            }
        }
        (0..self.sessions.len()).try_for_each(|number| self.check_version_holds(number, !outdated.is_empty()))
    }

    fn restart_for_a_build(&mut self, host: HostId) -> Checked {
        let (now, lasts) = (self.agenda.now(), self.rng.span(ms(10), ms(600)));
        trace!(self, Story, "host {} is stopped for a change of build", host.0);
        self.faults.over_at = self.faults.over_at.max(now + lasts);
        self.sessions.iter_mut().for_each(|session| session.note_injected_fault(now));
        let fault = Fault { session: 0, kind: FaultKind::Kill, aim: Aim::AnyHost, trigger: None, lasts };
        self.strike_host(host, fault, now + lasts)
    }

    fn check_version_holds(&mut self, number: usize, are_some_outdated: bool) -> Checked {
        let session = &self.sessions[number];
        let (id, may_lose, rollbacks) = (session.id, session.oracle.may_lose, session.oracle.rollbacks());
        let survey = self.survey(id);
        let Some((_, status)) = survey.source().filter(|(_, it)| it.has_lease && it.state.is_some()) else {
            return Ok(());
        };
        let version = status.crew.version;
        let before = self.faults.builds.sessions.insert(id, (rollbacks, version));
        match before.unwrap_or((rollbacks, self.plan.first_version)) {
            (_, before) if before < version => {
                self.tally.count("sessions raised");
                self.tally.add("sessions raised beside outdated hosts", are_some_outdated.into());
            }
            (then, before) => ensure!(
                before == version || may_lose || then < rollbacks,
                Contract,
                "session {id} has fallen to version {version}"
            ),
        }
        Ok(())
    }

    pub(crate) fn check_build_reads(&mut self, host: HostId, message: &PeerMessage) -> Checked {
        // A station that has heard of the raise no longer serves an outdated host, whatever its sessions' versions.
        let is_from_raised_station =
            matches!(&message.body, PeerBody::FromStation(_, it) if it.version > self.plan.first_version);
        if self.plan.is_mixed && self.build_of(host) == self.plan.first_version && !is_from_raised_station {
            let is_read = as_build(self.plan.first_version, || {
                wire::decode::<PeerMessage>(&wire::encode(message)).is_ok()
            });
            ensure!(is_read, Contract, "host {} is sent {message:?}, which its build cannot read", host.0);
        }
        Ok(())
    }

    pub(crate) fn check_build_stores(&mut self, host: HostId, write: &Write) -> Checked {
        let (Write::Append(entries), true) = (write, self.plan.is_mixed) else { return Ok(()) };
        for entry in entries.iter().filter(|it| !it.data.is_empty()) {
            let at = entry.position;
            if entry.kind == EntryKind::Turns {
                let recording = as_build(self.build_of(host), || wire::decode::<Recording>(&entry.data));
                ensure!(
                    recording.is_ok(),
                    Contract,
                    "host {} stores {at}, which its build cannot read",
                    host.0
                );
                let is_new = recording.is_ok_and(|it| it.notes.iter().any(is_new));
                self.tally.add("records of version 8", is_new.into());
            } else if let Ok(crew) = Crew::decode(&entry.data)
                && crew.version == self.plan.next_version()
            {
                let mut hosts = crew.electors().map(|it| it.host()).chain([host]);
                ensure!(
                    hosts.all(|it| self.build_of(it) == self.plan.next_version()),
                    Contract,
                    "{at} is raised with a host of the earlier build"
                );
                // A revoked station is not waited for, and the source may not know of its replacement yet.
                let revoked = &self.faults.configurations.newest().revoked;
                let was_revoked = |station: usize| revoked.iter().any(|it| it.number as usize == station + 1);
                let have_heard =
                    (0..STATIONS).all(|it| self.faults.builds.has_station_heard[it] || was_revoked(it));
                ensure!(have_heard, Contract, "{at} is raised before both stations have heard");
            }
        }
        Ok(())
    }
}

pub fn is_new(note: &Note) -> bool {
    matches!(note, Note::Confirmations(_))
}
