//! Which machine each host and each session's clients live on.
//!
//! The first few machines are the ground: clients, checkers and sinks. The rest hold the hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, SiteId};
use statite_sky::Sky;

use crate::scenario::SessionPlan;

/// The sky is looked at in steps of this much orbit time, and at most this often.
const STEP_S: f64 = 20.0;
const MOST_STEPS: f64 = 500.0;
/// How many sessions' crews are tried at each site and step.
const CREWS_TRIED: u64 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// How many machines are the ground.
    pub ground: usize,
    /// By host.
    pub hosts: Vec<usize>,
    /// By session.
    pub sessions: Vec<usize>,
}

/// What one host is expected to do.
#[derive(Clone, Default)]
struct Outlook {
    /// Its share of the sites' work, by step.
    load: BTreeMap<usize, f64>,
    /// The hosts that it may share a crew with, and how much work that concerns.
    mates: BTreeMap<HostId, f64>,
}

impl Layout {
    /// A machine by itself is the ground, and has all the hosts too.
    pub fn new(machines: usize, ground: usize, sky: &Sky, plans: &[SessionPlan], duration: Duration) -> Self {
        if machines == 1 {
            return Self {
                ground: 1,
                hosts: sky.hosts().map(|_| 0).collect(),
                sessions: vec![0; plans.len()],
            };
        }
        let hosts = spread_hosts(machines - ground, &outlooks(sky, plans, duration));
        let hosts = hosts.into_iter().map(|machine| ground + machine).collect();
        Self { ground, hosts, sessions: spread_sessions(ground, plans) }
    }

    /// Those of the plans whose clients live on a machine, each with its session's number.
    pub fn sessions_on<'a>(
        &self,
        machine: usize,
        plans: &'a [SessionPlan],
    ) -> impl Iterator<Item = (u32, &'a SessionPlan)> {
        (0..).zip(plans).filter(move |&(number, _)| self.sessions[number as usize] == machine)
    }

    pub fn hosts_on(&self, machine: usize) -> impl Iterator<Item = HostId> {
        (0..).zip(&self.hosts).filter(move |&(_, &home)| home == machine).map(|(host, _)| HostId(host))
    }
}

/// Roughly the cores that a session takes wherever it is run or checked.
fn work(plan: &SessionPlan) -> f64 {
    const HANDLING_US: f64 = 20.0;
    plan.load.input_rate() * (plan.load.compute_us + HANDLING_US) / 1e6
}

/// The heaviest first, each to the machine that has least so far.
fn spread_sessions(machines: usize, plans: &[SessionPlan]) -> Vec<usize> {
    let mut order: Vec<usize> = (0..plans.len()).collect();
    order.sort_by(|&a, &b| work(&plans[b]).total_cmp(&work(&plans[a])));
    let (mut homes, mut loads) = (vec![0; plans.len()], vec![0.0; machines]);
    for session in order {
        homes[session] = least(machines, |machine| [loads[machine]]);
        loads[homes[session]] += work(&plans[session]);
    }
    homes
}

fn outlooks(sky: &Sky, plans: &[SessionPlan], duration: Duration) -> Vec<Outlook> {
    let mut sites = BTreeMap::<SiteId, f64>::new();
    plans.iter().for_each(|plan| *sites.entry(plan.site).or_default() += work(plan));
    let step = Duration::from_secs_f64((STEP_S / sky.speedup()).max(duration.as_secs_f64() / MOST_STEPS));
    let mut outlooks = vec![Outlook::default(); sky.host_count() as usize];
    for (site, work) in sites {
        let mut before = BTreeSet::new();
        // Seeding starts before a host rises, so look a little past the end.
        for number in 0..duration.div_duration_f64(step) as u32 + 4 {
            let at = step * number;
            let crews = (0..CREWS_TRIED).filter_map(|salt| sky.first_crew(site, salt, &[], at)).flatten();
            let busy: BTreeSet<HostId> =
                sky.in_range(site, at).iter().map(|it| it.host).chain(crews).collect();
            for &host in &busy {
                *outlooks[host.0 as usize].load.entry(number as usize).or_default() +=
                    work / busy.len() as f64;
                // A crew changes one member at a time, so those of the step before are mates too.
                for &mate in busy.union(&before).filter(|&&mate| mate != host) {
                    *outlooks[host.0 as usize].mates.entry(mate).or_default() += work;
                    *outlooks[mate.0 as usize].mates.entry(host).or_default() += work;
                }
            }
            before = busy;
        }
    }
    outlooks
}

/// The busiest host first. Each goes where it has the fewest mates; among those, where the least is
/// going on while it is busy; and among those, where there are the fewest hosts.
fn spread_hosts(machines: usize, outlooks: &[Outlook]) -> Vec<usize> {
    let peak = |host: usize| outlooks[host].load.values().copied().fold(0.0, f64::max);
    let mut order: Vec<usize> = (0..outlooks.len()).collect();
    order.sort_by(|&a, &b| peak(b).total_cmp(&peak(a)));

    let mut homes: Vec<Option<usize>> = vec![None; outlooks.len()];
    let (mut loads, mut counts) = (vec![BTreeMap::<usize, f64>::new(); machines], vec![0.0; machines]);
    for host in order {
        let Outlook { load, mates } = &outlooks[host];
        let home = least(machines, |machine| {
            let mates = mates.iter().filter(|(mate, _)| homes[mate.0 as usize] == Some(machine));
            let overlap = load.iter().filter_map(|(step, ours)| Some(ours * loads[machine].get(step)?));
            [mates.map(|(_, work)| work).sum(), overlap.sum(), counts[machine]]
        });
        homes[host] = Some(home);
        counts[home] += 1.0;
        load.iter().for_each(|(&step, ours)| *loads[home].entry(step).or_default() += ours);
    }
    homes.into_iter().flatten().collect()
}

/// The first of the machines whose costs are least, compared in order.
fn least<const N: usize>(machines: usize, costs: impl Fn(usize) -> [f64; N]) -> usize {
    let all = (0..machines).map(|machine| (machine, costs(machine)));
    all.reduce(|best, next| if next.1 < best.1 { next } else { best }).map_or(0, |(machine, _)| machine)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn crews_are_split_and_the_ground_holds_no_host() {
        let text = r#"
            sky = { sites = ["north"], train = { hosts = 24, window_s = [83, 242], in_range = 2 } }
            sessions = [{ site = "north", count = 6 }]"#;
        let scenario: Scenario = toml::from_str(text).unwrap();
        let sky = scenario.sky.build().unwrap();
        let layout = Layout::new(8, 2, &sky, &scenario.session_plans(&sky), Duration::from_secs(1500));

        assert_eq!(layout.sessions, [0, 1, 0, 1, 0, 1]);
        assert_eq!(BTreeSet::from_iter(layout.hosts.iter().copied()), BTreeSet::from_iter(2..8));
        for second in (0..1500).step_by(7) {
            let crew = sky.first_crew(SiteId(0), second, &[], Duration::from_secs(second)).unwrap();
            let machines = BTreeSet::from(crew.map(|host| layout.hosts[host.0 as usize]));
            assert_eq!(machines.len(), 3, "{crew:?} at {second} s");
        }
    }
}
