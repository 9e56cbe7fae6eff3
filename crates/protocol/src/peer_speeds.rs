//! The speeds that other hosts have reported. All of a host's sessions share this table, so one request serves them
//! all.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{HostId, SpeedReport, Time};

const ASK_AGAIN: Duration = Duration::from_secs(2);
/// The same for a host that has never answered.
const RETRY: Duration = Duration::from_millis(250);
/// A report that has not been renewed for this long is dropped.
const REPORT_LIFE: Duration = Duration::from_secs(10);
const _: () =
    assert!(2 * ASK_AGAIN.as_millis() < REPORT_LIFE.as_millis(), "a report must survive a lost question");
/// A host is no longer asked once it has not been advised for this long, which is more than any window.
const INTEREST: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct PeerSpeeds(BTreeMap<HostId, Peer>);

#[derive(Default)]
struct Peer {
    report: Option<SpeedReport>,
    /// When it last answered, or else was first asked.
    heard_at: Time,
    ask_at: Time,
    advised_at: Time,
}

impl PeerSpeeds {
    /// Notes that some session is advised to use `host`. Returns for how long that host has left the first question
    /// unanswered, if it has.
    pub fn note_advised(&mut self, now: Time, host: HostId) -> Option<Duration> {
        let peer = self.0.entry(host).or_insert(Peer { heard_at: now, ..Peer::default() });
        peer.advised_at = now;
        peer.report.is_none().then(|| now.since(peer.heard_at))
    }

    /// Whether `host` should be asked now. If so, the request is recorded as sent.
    pub fn take_question(&mut self, now: Time, host: HostId) -> bool {
        let Some(peer) = self.0.get_mut(&host).filter(|peer| now >= peer.ask_at) else { return false };
        peer.ask_at = now + if peer.report.is_some() { ASK_AGAIN } else { RETRY };
        true
    }

    pub fn on_report(&mut self, now: Time, from: HostId, report: SpeedReport) {
        if let Some(peer) = self.0.get_mut(&from) {
            (peer.report, peer.heard_at, peer.ask_at) = (Some(report), now, now + ASK_AGAIN);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, peer| {
            now.since(peer.heard_at) < REPORT_LIFE && now.since(peer.advised_at) < INTEREST
        });
    }

    pub fn reports(&self) -> impl Iterator<Item = (HostId, &SpeedReport)> {
        self.0.iter().filter_map(|(&host, peer)| Some((host, peer.report.as_ref()?)))
    }
}
