//! Asks the sky where sessions should be. Working out a timetable is too slow for the live thread.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_admin::{Candidate, FeedEvent};
use statite_cluster::Cluster;
use statite_protocol::{Input, SessionId};
use statite_sky::{CellId, HostId, SiteName, Situation, Sky, SkyTime};
use statite_sys::Worker;

use crate::mail::Mailbox;
use crate::telemetry::{Telemetry, unknown_site};

pub(crate) struct Planner {
    cluster: Cluster,
    cell: CellId,
    /// The hosts of the sky that have been revoked, or have no address in this cell.
    absent: Vec<HostId>,
    telemetry: Arc<Telemetry>,
    mailbox: Mailbox,
    worker: Worker,
    /// The hosts that each session last avoided or insisted on.
    constraints: HashMap<SessionId, (Vec<HostId>, Option<HostId>)>,
}

impl Planner {
    pub fn new(cluster: &Cluster, cell: CellId, telemetry: Arc<Telemetry>, mailbox: Mailbox) -> Self {
        Self {
            cluster: cluster.clone(),
            cell,
            absent: absent(cluster, cell),
            telemetry,
            mailbox,
            constraints: HashMap::new(),
            worker: Worker::new("planner"),
        }
    }

    pub fn reconfigure(&mut self, cluster: &Cluster) {
        (self.cluster, self.absent) = (cluster.clone(), absent(cluster, self.cell));
    }

    pub fn plan(&mut self, session: SessionId, mut situation: Situation) {
        if !self.constraints.contains_key(&session) && !self.knows(situation.site) {
            tracing::error!(%session, "{}", unknown_site(situation.site));
        }
        situation.avoid.extend(&self.absent);
        let constraints = (situation.avoid.clone(), situation.pinned);
        let constraints_changed = self.constraints.insert(session, constraints.clone()) != Some(constraints);
        let cluster = self.cluster.clone();
        let (telemetry, mailbox) = (self.telemetry.clone(), self.mailbox.clone());
        self.worker.run(move || {
            let (sky, now) = (&cluster.sky, cluster.sky_time(Instant::now()));
            let advice = sky.advise(&situation, now);
            if let Some(next) =
                advice.next.filter(|next| constraints_changed || Some(next.to) != situation.successor)
            {
                let candidates = candidates(sky, &situation, now + next.after);
                telemetry.explain(session, FeedEvent::Weighed { chosen: next.to, candidates });
            }
            mailbox.input(Input::Advice { session, advice: Box::new(advice) });
        });
    }

    pub fn list_hosts(
        &mut self,
        session: SessionId,
        site: Option<SiteName>,
        crew: Vec<HostId>,
        stopped_at: SkyTime,
        slow_by: Duration,
    ) {
        let (cluster, absent, mailbox) = (self.cluster.clone(), self.absent.clone(), self.mailbox.clone());
        self.worker.run(move || {
            let now = cluster.sky_time(Instant::now());
            let at = |now| {
                cluster.sky.possible_holders(site.as_deref().unwrap_or_default(), &crew, stopped_at, now)
            };
            let mut hosts = at(now);
            if !slow_by.is_zero() {
                hosts.extend(at(now + slow_by));
            }
            hosts.retain(|host| !absent.contains(host));
            mailbox.input(Input::Hosts { session, hosts });
        });
    }

    pub fn sky_time(&self, at: Instant) -> SkyTime {
        self.cluster.sky_time(at)
    }

    pub fn knows(&self, site: SiteName) -> bool {
        self.cluster.sky.site_named(&site).is_some()
    }

    pub fn forget(&mut self, session: SessionId) {
        self.constraints.remove(&session);
    }
}

fn absent(cluster: &Cluster, cell: CellId) -> Vec<HostId> {
    cluster.sky.hosts().filter(|host| !cluster.file.is_usable(host.in_cell(cell))).collect()
}

/// The hosts that could take over at `fence`, with the facts that placement uses.
fn candidates(sky: &Sky, situation: &Situation, fence: SkyTime) -> Vec<Candidate> {
    let hop = |host: HostId| sky.route(situation.source, host, fence).map(|route| route.delay);
    let overhead = sky.site_named(&situation.site).into_iter().flat_map(|site| sky.in_range(site, fence));
    let others = overhead.filter(|w| w.host != situation.source);
    others
        .map(|window| Candidate {
            host: window.host,
            hop: hop(window.host),
            stay: window.set.saturating_sub(fence),
            member: situation.members.contains(&window.host),
            avoided: situation.avoid.contains(&window.host),
            pinned: situation.pinned == Some(window.host),
        })
        .collect()
}
