//! Has an app that is slow to load fetched and compiled by the hosts that a session is heading for, before they are
//! invited. This only saves time: a host that was not told does the same work when it builds its copy.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use statite_cluster::Cluster;
use statite_protocol::{BundleHash, HostId, SessionId, wire};
use statite_sky::{Situation, Sky, SkyTime};
use statite_sys::Worker;

use crate::dependencies::Dependencies;
use crate::mail::Mail;

/// The hosts of the crews that follow the handovers within this time are told, for so many handovers at most.
const HORIZON: Duration = Duration::from_secs(60);
const MOST_HANDOVERS: usize = 3;
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// A hint may have been lost, or its host may have failed to fetch the app.
const REPEAT_INTERVAL: Duration = Duration::from_secs(20);
const MOST_QUEUED: usize = 64;
/// The first byte of a hint. The protocol's messages begin with their version, and gossip with 0xC0.
const TAG: u8 = 0xC1;

/// Tells a host that it will probably need an app soon.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hint {
    pub bundle: BundleHash,
    pub holders: Vec<HostId>,
}

impl Hint {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode(bytes.strip_prefix(&[TAG])?).ok()
    }

    fn encode(&self) -> Vec<u8> {
        [&[TAG], &wire::encode(self)[..]].concat()
    }
}

pub(crate) struct Lookahead {
    host: Arc<Dependencies>,
    looked: Recent<SessionId>,
    told: Arc<Mutex<Recent<(HostId, BundleHash)>>>,
    forecaster: Worker,
}

impl Lookahead {
    pub fn new(host: Arc<Dependencies>) -> Self {
        Self {
            host,
            looked: Recent::within(LOOK_INTERVAL),
            told: Arc::new(Recent::within(REPEAT_INTERVAL).into()),
            forecaster: Worker::new("look-ahead"),
        }
    }

    /// A source calls this whenever it plans.
    pub fn send_hints(
        &mut self,
        session: SessionId,
        bundle: Option<BundleHash>,
        situation: &Situation,
        cluster: &Cluster,
    ) {
        let is_slow = |bundle: &BundleHash| self.host.slow_bundles.lock().contains(bundle);
        let Some(bundle) = bundle.filter(is_slow).filter(|_| self.looked.insert(session)) else { return };
        if self.forecaster.backlog() >= MOST_QUEUED {
            return;
        }
        let (situation, cluster) = (situation.clone(), cluster.clone());
        let (told, mailbox) = (self.told.clone(), self.host.mailbox.clone());
        self.forecaster.run(move || {
            // The source is asked last, so that it is not disturbed.
            let holders = situation.hot.iter().copied().chain([situation.source]).collect();
            let hint = Hint { bundle, holders };
            for to in coming_hosts(&cluster.sky, situation, cluster.sky_time(Instant::now())) {
                if !hint.holders.contains(&to) && told.lock().insert((to, bundle)) {
                    mailbox.post(Mail::SendHint { to, hint: hint.encode() });
                }
            }
        });
    }
}

/// The hosts that placement advises now, and those that it would advise each of the next sources.
fn coming_hosts(sky: &Sky, mut situation: Situation, now: SkyTime) -> BTreeSet<HostId> {
    let (mut hosts, mut ahead) = (BTreeSet::new(), Duration::ZERO);
    for _ in 0..=MOST_HANDOVERS {
        let advice = sky.advise(&situation, now + ahead);
        hosts.extend(advice.crew.iter().chain(&advice.upcoming));
        let Some(next) = advice.next.filter(|next| ahead + next.after <= HORIZON) else { break };
        hosts.insert(next.to);
        ahead += next.after;
        let members: Vec<_> =
            advice.crew.into_iter().chain([situation.source]).filter(|&it| it != next.to).collect();
        situation = Situation {
            hot: members.clone(),
            members,
            state_bytes: situation.state_bytes,
            avoid: situation.avoid,
            busy: situation.busy,
            ..Situation::new(situation.site, situation.salt, next.to)
        };
    }
    hosts
}

/// A set that forgets each member after a while.
struct Recent<K> {
    span: Duration,
    added: HashMap<K, Instant>,
}

impl<K: Eq + Hash> Recent<K> {
    fn within(span: Duration) -> Self {
        Self { span, added: HashMap::new() }
    }

    /// Returns whether it is new.
    fn insert(&mut self, key: K) -> bool {
        let (now, span) = (Instant::now(), self.span);
        let is_new = self.added.get(&key).is_none_or(|&added| now >= added + span);
        if is_new {
            self.added.retain(|_, added| now < *added + span);
            self.added.insert(key, now);
        }
        is_new
    }
}
