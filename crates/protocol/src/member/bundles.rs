//! The versions of its app that a member needs on its host's disk.

use std::time::Duration;

use super::Consensus;
use crate::context::Context;
use crate::{Action, BundleHash, Time};

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Gets one bundle onto the disk and compiled, before the log or a base needs it.
#[derive(Default)]
pub(crate) struct Preparation {
    wanted: Option<(BundleHash, Phase)>,
}

enum Phase {
    Fetching,
    Ready,
    Failed { why: String, retry_at: Time },
}

impl Preparation {
    pub fn want(&mut self, ctx: &mut Context, consensus: &Consensus, bundle: Option<BundleHash>) {
        let is_settled = |(held, phase): &(BundleHash, Phase)| {
            Some(*held) == bundle && !matches!(phase, Phase::Failed { retry_at, .. } if ctx.now >= *retry_at)
        };
        if self.wanted.as_ref().is_some_and(is_settled) {
            return;
        }
        self.wanted = bundle.map(|bundle| (bundle, Phase::Fetching));
        let Some(bundle) = bundle else { return };
        let mut peers = consensus.crew().hosts();
        peers.retain(|&host| host != ctx.host.id);
        peers.sort_by_key(|&host| consensus.leader().is_none_or(|leader| leader.host() != host));
        ctx.act(Action::PrepareBundle { session: ctx.session, bundle, peers });
    }

    pub fn on_outcome(&mut self, now: Time, bundle: BundleHash, outcome: Result<(), String>) {
        if let Some((_, phase)) = self.wanted.as_mut().filter(|(wanted, _)| *wanted == bundle) {
            *phase = outcome
                .map_or_else(|why| Phase::Failed { why, retry_at: now + RETRY_AFTER }, |()| Phase::Ready);
        }
    }

    pub fn wanted(&self) -> Option<BundleHash> {
        self.wanted.as_ref().map(|(bundle, _)| *bundle)
    }

    pub fn ready(&self) -> Option<BundleHash> {
        self.wanted.as_ref().and_then(|(bundle, phase)| matches!(phase, Phase::Ready).then_some(*bundle))
    }

    pub fn pending(&self) -> Option<BundleHash> {
        self.wanted().filter(|_| self.ready().is_none())
    }

    pub fn failure(&self, bundle: BundleHash) -> Option<&str> {
        match &self.wanted {
            Some((wanted, Phase::Failed { why, .. })) if *wanted == bundle => Some(why),
            _ => None,
        }
    }
}
