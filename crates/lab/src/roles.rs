//! Which host has which role in a session, according to host reports. This is used to aim faults.

use std::collections::BTreeSet;

use statite_protocol::wire::Duty;
use statite_protocol::{Crew, HostId, MemberId, Notice, Term};

#[derive(Clone, Debug, Default)]
pub(crate) struct Roles {
    pub source: Option<HostId>,
    term: Term,
    crew: Option<Crew>,
    /// The successor that the source has chosen. It may not be a member yet.
    chosen: Option<HostId>,
    standby: Option<HostId>,
}

impl Roles {
    pub fn founded(&mut self, founders: [MemberId; 3]) {
        self.source.get_or_insert(founders[0].host());
        self.crew.get_or_insert_with(|| Crew {
            since: <_>::default(),
            voters: founders.to_vec(),
            outgoing: Vec::new(),
            learners: Vec::new(),
            reformed: Term(0),
            gaps: Vec::new(),
            exact_from: Default::default(),
            hosts_ahead: Default::default(),
            confirmed: Term(0),
            loss_accepted: Term(0),
            earlier_loss_accepted: Term(0),
            short_of_a_disk: Term(0),
            checks_void_through: Default::default(),
            version: <_>::default(),
            stopped_at: Default::default(),
        });
    }

    pub fn note(&mut self, host: HostId, notice: &Notice) {
        match notice {
            Notice::TookOver { term, .. } if *term >= self.term => {
                (self.source, self.term, self.chosen) = (Some(host), *term, None);
            }
            Notice::CrewChanged(crew) if self.crew.as_ref().is_none_or(|known| known.since <= crew.since) => {
                self.crew = Some(crew.clone());
            }
            Notice::Chose { successor, .. } if self.source == Some(host) => self.chosen = Some(*successor),
            Notice::Duty(Duty::Standby | Duty::Successor { standby: true, .. }) => self.standby = Some(host),
            Notice::Duty(_) | Notice::Retired if self.standby == Some(host) => self.standby = None,
            _ => {}
        }
    }

    /// Every host with a member, learners included.
    pub fn members(&self) -> BTreeSet<HostId> {
        self.crew.iter().flat_map(Crew::members).map(MemberId::host).collect()
    }

    /// The voters other than the source.
    pub fn followers(&self) -> Vec<HostId> {
        let voters = self.crew.iter().flat_map(|crew| &crew.voters).map(|member| member.host());
        voters.filter(|&host| Some(host) != self.source).collect()
    }

    /// The chosen successor, once it is a member. Until then a fault on it would not affect the session.
    pub fn successor(&self) -> Option<HostId> {
        self.chosen.filter(|host| self.members().contains(host))
    }

    pub fn standby(&self) -> Option<HostId> {
        self.standby.filter(|host| self.followers().contains(host))
    }

    /// Whether the voters that are not among `hosts` would be short of a majority.
    pub fn needs_some_of(&self, hosts: &BTreeSet<HostId>) -> bool {
        let beaten = |half: &[MemberId]| {
            !half.is_empty() && 2 * half.iter().filter(|m| hosts.contains(&m.host())).count() >= half.len()
        };
        self.crew.as_ref().is_some_and(|crew| beaten(&crew.voters) || beaten(&crew.outgoing))
    }
}
