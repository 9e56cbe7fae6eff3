//! An operator who upgrades a session's app, and the bundles that hosts need for that. A bundle is only a name here, so
//! what is checked is that a majority had it in time.

use statite_protocol::wire::{Request, Response};
use statite_protocol::{BundleHash, Entry, HostId, Input, SessionId, Upgrade};

use crate::app;
use crate::event::HostEvent;
use crate::report::{Checked, ensure};
use crate::world::World;

/// An upgrade whose outcome the operator has yet to learn.
#[derive(Clone, Copy, Debug)]
pub struct UpgradeRequest {
    pub bundle: BundleHash,
    /// Set when it is first sent.
    pub number: Option<u64>,
}

impl World {
    /// Each operator repeats its request to whichever host is the source, so several can race.
    pub(crate) fn repeat_upgrade_requests(&mut self, number: usize) -> Checked {
        for request in std::mem::take(&mut self.sessions[number].upgrades) {
            let unanswered = self.request_upgrade(number, request)?;
            self.sessions[number].upgrades.extend(unanswered);
        }
        Ok(())
    }

    fn request_upgrade(&mut self, number: usize, request: UpgradeRequest) -> Checked<Option<UpgradeRequest>> {
        let (session, bundle) = (self.sessions[number].id, request.bundle);
        let survey = self.survey(session);
        let Some((source, status)) = survey.source() else { return Ok(Some(request)) };
        let Some(attempt) = request.number.or(status.upgrades.map(|tried| tried + 1)) else {
            return Ok(Some(request));
        };
        let upgrade = Upgrade { number: attempt, bundle };
        self.host(*source).bundles.insert(bundle);
        self.sessions[number].oracle.requests.upgrades.insert(upgrade);
        match self.operate(*source, Request::Upgrade { session, upgrade })? {
            Some(Response::Done) => {
                ensure!(
                    !app::is_broken(bundle) && status.bundle == bundle,
                    HonestRefusal,
                    "{upgrade:?} is said to be done"
                );
                self.tally.count("upgrades done");
            }
            Some(Response::Refused(why)) if why.contains("old version carries on") => {
                ensure!(
                    app::is_broken(bundle) && status.bundle != bundle,
                    HonestRefusal,
                    "{upgrade:?} is said to have failed"
                );
                self.tally.count("upgrades that failed");
            }
            Some(Response::Refused(_)) => self.tally.count("upgrades refused"),
            // A recovery that lost earlier attempts leaves this number out of reach, and the operator asks afresh.
            _ if status.upgrades.is_some_and(|tried| attempt > tried + 1)
                && self.sessions[number].oracle.may_lose => {}
            _ => return Ok(Some(UpgradeRequest { bundle, number: Some(attempt) })),
        }
        Ok(None)
    }

    pub(crate) fn prepare_bundle(
        &mut self,
        id: HostId,
        session: SessionId,
        bundle: BundleHash,
        peers: &[HostId],
    ) {
        let can_give = |world: &mut Self, host| {
            world.running(host).is_some() && world.host(host).bundles.contains(&bundle)
        };
        let is_found = peers.iter().chain([&id]).any(|&host| can_give(self, host));
        let outcome = if is_found { Ok(()) } else { Err("no peer has it".into()) };
        let delay = 2 * self.network.hop() + self.rng.span(self.plan.transfer / 8, self.plan.transfer);
        self.later(id, delay, HostEvent::Input(Input::BundlePrepared { session, bundle, outcome }));
    }

    /// The first host to write an upgrade is the source that ran it.
    pub(crate) fn check_upgrade(&mut self, id: HostId, session: SessionId, entry: &Entry) -> Checked {
        if self.session(session)?.oracle.requests.upgrades.is_empty() {
            return Ok(());
        }
        let Some(bundle) = entry.upgrade() else { return Ok(()) };
        let survey = self.survey(session);
        let author =
            survey.source().filter(|(source, status)| *source == id && status.term == entry.position.term);
        let Some((_, status)) = author else { return Ok(()) };
        let is_safe =
            status.crew.majority(|voter| self.hosts[voter.host().0 as usize].bundles.contains(&bundle));
        ensure!(
            is_safe,
            AcknowledgedMeansKept,
            "{} upgrades to a bundle that no majority has had",
            entry.position
        );
        Ok(())
    }
}
