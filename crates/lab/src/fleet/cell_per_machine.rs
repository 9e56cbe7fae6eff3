//! Which sessions and processes a machine has, when it has a cell of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::{HostId, SiteId};
use statite_sky::Sky;

use super::layout::work;
use crate::scenario::{Scenario, SessionPlan};

/// A source warns hosts and seeds them before they rise. This is in orbit time.
const LOOK_AHEAD_S: f64 = 300.0;
/// A session joins a machine that has its site's sessions if that leaves the machine at most this much above the mean.
const SLACK: f64 = 1.05;

/// By session, its machine. Every machine gets at least one session, if there are enough.
///
/// The heaviest go first, each to a machine that has its site and room for it, or else to the one with the least work.
pub(super) fn share_sessions(plans: &[SessionPlan], machines: usize) -> Vec<usize> {
    let works: Vec<_> = plans.iter().map(|plan| work(plan).max(1e-6)).collect();
    let room = SLACK * works.iter().sum::<f64>() / machines as f64;
    let mut order: Vec<_> = (0..plans.len()).collect();
    order.sort_by(|&a, &b| works[b].total_cmp(&works[a]).then(plans[a].site.cmp(&plans[b].site)));

    let (mut homes, mut loads) = (vec![0; plans.len()], vec![0.0f64; machines]);
    let mut sites = vec![BTreeSet::new(); machines];
    for (placed, &session) in order.iter().enumerate() {
        let (site, work) = (plans[session].site, works[session]);
        let can_spare = plans.len() - placed > sites.iter().filter(|it| it.is_empty()).count();
        let least = |a: &usize, b: &usize| loads[*a].total_cmp(&loads[*b]);
        let joins =
            |&machine: &usize| can_spare && sites[machine].contains(&site) && loads[machine] + work <= room;
        let home = (0..machines).filter(joins).min_by(least).or((0..machines).min_by(least)).unwrap_or(0);
        (homes[session], loads[home]) = (home, loads[home] + work);
        sites[home].insert(site);
    }
    homes
}

/// The hosts that a session at the site is likely to call. Any other is started when it is first called.
pub(super) fn likely_hosts(scenario: &Scenario, sky: &Sky, site: SiteId) -> BTreeSet<HostId> {
    let until = scenario.warm_up + scenario.duration + Duration::from_secs_f64(LOOK_AHEAD_S / sky.speedup());
    let passing = sky.windows(site, Duration::ZERO, until).into_iter().map(|window| window.host);
    passing.chain(sky.hosts_near(site, Duration::ZERO)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fleets_work_is_shared_evenly_and_most_machines_have_few_sites() {
        let source = crate::scenario::Source::read("../../scenarios/fleet-cells.toml".as_ref()).unwrap();
        let scenario = source.parse(&[]).unwrap();
        let plans = scenario.session_plans(&scenario.sky.build().unwrap());
        for machines in [100, 120, 150, 600] {
            let homes = share_sessions(&plans, machines);
            let on = |machine| plans.iter().zip(&homes).filter(move |it| *it.1 == machine).map(|it| it.0);
            let loads: Vec<f64> = (0..machines).map(|machine| on(machine).map(work).sum()).collect();
            let mean = loads.iter().sum::<f64>() / machines as f64;
            let heaviest = plans.iter().map(work).fold(0.0, f64::max);
            assert!(loads.iter().all(|&it| it > 0.0 && it <= heaviest.max(1.2 * mean)), "{loads:?}");
            let sites = |machine| BTreeSet::from_iter(on(machine).map(|it| it.site)).len();
            let sites: usize = (0..machines).map(sites).sum();
            assert!(sites <= 2 * machines, "{sites} on {machines}");
        }
    }
}
