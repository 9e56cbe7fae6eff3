//! Draws a setup from a seed: one plane of hosts gives way to the next, across thin links.
//!
//! Changing this changes what every seed means, and so every published figure.
//!
//! | Drawn | From |
//! |---|---|
//! | Sites, and hosts of each plane over each | 1 to 3, and 3 or 4 |
//! | Sessions | 8 to 32, spread evenly over the sites or mostly at the first |
//! | Their size | 128 to 512 MiB at the reference's rate of inputs, or 16 to 64 MiB at a tenth of it |
//! | Their compute | 1 to 2 times the reference, or in half of the scenarios 1 to 15 times |
//! | The new hosts' speeds | 1, or in half of the scenarios: two at each site can run any session, and the others mostly cannot run the heaviest |
//! | The new plane is within reach | 40 to 140 s before the old one sets. It rises 15 to 35 s before |
//! | The old plane stays within reach | 5, 20, 60 or 300 s after it sets |
//! | A loss | None in half. Otherwise a thin link, an old host or a new host, in the first half of the time available. Half of the hosts are back, empty, in 10 s |
//! | The thin links' capacities | Within 30% of one figure, which is chosen to give a load from 0.1 to 2.5 |

use std::time::Duration;

use fastrand::Rng;
use statite_lab::scenario::{
    self, Cells, DiskAfterKill, Fault, Kind, LinkDown, Scenario, SessionGroup, Target,
};
use statite_sky::{SkyConfig, Topology, WrittenLink, WrittenPass};

use crate::load::Load;
use crate::setup::{Error, Setup};

/// Seeds take these ranges of load in turn.
const LOADS: [(f64, f64); 8] =
    [(0.1, 0.3), (0.3, 0.5), (0.5, 0.7), (0.5, 0.7), (0.7, 1.0), (1.0, 1.5), (1.5, 2.5), (0.5, 2.0)];
/// How long the sessions run before the new plane comes within reach, and after the old one has set.
const BEFORE_S: f64 = 10.0;
const AFTER_S: f64 = 45.0;
/// The share of a core that a session needs for each multiple of the reference's compute, with a little to spare.
const REFERENCE_CORES: f64 = 0.05;

struct Shape {
    sites: u32,
    /// Of one plane over each site.
    hosts_per_site: u32,
    /// When the old plane sets.
    sets_s: f64,
}

impl Shape {
    fn plane_size(&self) -> u32 {
        self.sites * self.hosts_per_site
    }
}

enum Loss {
    Link(u32),
    Host(Fault),
}

pub fn draw(seed: u64) -> Result<Setup, Error> {
    let random = &mut Rng::with_seed(seed);
    let available_s = between(random, 40.0, 140.0).round();
    let shape =
        Shape { sites: random.u32(1..=3), hosts_per_site: random.u32(3..=4), sets_s: BEFORE_S + available_s };
    let duration = Duration::from_secs_f64(shape.sets_s + AFTER_S);
    let mut scenario = Scenario { seed, duration, ..Scenario::default() };
    let heaviest = draw_sessions(random, &shape, &mut scenario);
    scenario.sky = draw_sky(random, &shape, heaviest);

    // Early enough that the load after the loss is still meaningful.
    let lost_at = Duration::from_secs_f64((BEFORE_S + between(random, 0.05, 0.5) * available_s).round());
    match draw_loss(random, &shape, lost_at - scenario.warm_up) {
        Some(Loss::Link(host)) => {
            let between = [host, host + shape.plane_size()];
            scenario.links.down.push(LinkDown { between, at: lost_at, lasts: None });
        }
        Some(Loss::Host(fault)) => scenario.faults.push(fault),
        None => {}
    }

    let widths: Vec<_> = (0..shape.plane_size()).map(|_| between(random, 0.7, 1.3)).collect();
    let with_links = |mbit: f64| {
        let mut scenario = scenario.clone();
        scenario.sky.links.extend((0..).zip(&widths).map(|(host, width)| WrittenLink {
            between: [host, host + shape.plane_size()],
            delay_ms: None,
            mbit: Some((mbit * width * 10.0).round() / 10.0),
        }));
        Setup::new(scenario)
    };
    let (least, most) = LOADS[seed as usize % LOADS.len()];
    let wanted = between(random, least, most);
    let (mut thin, mut wide) = (2.0, 2000.0_f64);
    while wide > thin * 1.005 {
        let middle = (thin * wide).sqrt();
        *if Load::of(&with_links(middle)?).highest() > wanted { &mut thin } else { &mut wide } = middle;
    }
    with_links(wide)
}

fn between(random: &mut Rng, least: f64, most: f64) -> f64 {
    least + (most - least) * random.f64()
}

fn site_name(site: u32) -> String {
    format!("site{site}")
}

/// Returns the highest compute among them, as a multiple of the reference's.
fn draw_sessions(random: &mut Rng, shape: &Shape, scenario: &mut Scenario) -> f64 {
    let (unevenness, large_share) = (between(random, 1.0, 3.0), between(random, 0.2, 1.0));
    let (most_compute, mut heaviest) = (if random.bool() { 15.0_f64 } else { 2.0 }, 1.0_f64);
    for number in 0..random.u32(8..=32) {
        let compute = most_compute.powf(random.f64());
        heaviest = heaviest.max(compute);
        let usual = scenario::Load::default();
        let usual = scenario::Load { compute_us: (usual.compute_us * compute).round(), ..usual };
        let load = if random.f64() < large_share {
            scenario::Load { state_mib: [128, 256, 256, 512][random.usize(..4)], ..usual }
        } else {
            scenario::Load {
                state_mib: 16 << random.u32(..3),
                video_rate: 50.0,
                telemetry_rate: 350.0,
                ..usual
            }
        };
        let site = site_name((random.f64().powf(unevenness) * f64::from(shape.sites)) as u32);
        let profile = format!("session{number}");
        scenario.profiles.insert(profile.clone(), load);
        let group = SessionGroup { site: Some(site), count: 1, profile: Some(profile), ..<_>::default() };
        scenario.sessions.push(group);
    }
    heaviest
}

/// The links between the planes are left to be added.
fn draw_sky(random: &mut Rng, shape: &Shape, heaviest: f64) -> SkyConfig {
    let (size, overlap_s) = (shape.plane_size(), between(random, 15.0, 35.0).round());
    let (reach_after_s, has_slow_hosts) = ([5.0, 20.0, 60.0, 300.0][random.usize(..4)], random.bool());
    let mut sky = SkyConfig { topology: Topology::Listed, reach_after_s, ..SkyConfig::default() };
    sky.sites = (0..shape.sites).map(site_name).collect();
    for site in 0..shape.sites {
        // Two of each site's new hosts can run any session, so that one still can after a loss.
        let mut is_capable: Vec<_> = (0..shape.hosts_per_site).map(|place| place < 2).collect();
        random.shuffle(&mut is_capable);
        for (host, is_capable) in (site * shape.hosts_per_site..).zip(is_capable) {
            let just_enough = REFERENCE_CORES * heaviest * 1.1;
            let speed = match (has_slow_hosts, is_capable) {
                (false, _) => 1.0,
                (true, true) => between(random, just_enough, 1.0),
                (true, false) => just_enough * between(random, 0.2, 1.2),
            };
            let pass = WrittenPass { sites: vec![site_name(site)], ..WrittenPass::default() };
            let rise_s = shape.sets_s - overlap_s;
            sky.passes.push(WrittenPass {
                host,
                plane: Some(0),
                rise_s: -60.0,
                set_s: shape.sets_s,
                ..pass.clone()
            });
            sky.passes.push(WrittenPass {
                host: host + size,
                plane: Some(1),
                rise_s,
                set_s: rise_s + 240.0,
                speed: Some((speed * 1000.0).round() / 1000.0),
                reach_before_s: Some(rise_s - BEFORE_S),
                ..pass
            });
        }
    }
    let ring = |first: u32| (0..size).map(move |place| [first + place, first + (place + 1) % size]);
    sky.links = ring(0)
        .chain(ring(size))
        .map(|between| WrittenLink { between, delay_ms: None, mbit: None })
        .collect();
    sky
}

/// Half of all setups lose nothing. The losses fall on the first site, which has the most sessions.
fn draw_loss(random: &mut Rng, shape: &Shape, at: Duration) -> Option<Loss> {
    let place = random.u32(..shape.hosts_per_site);
    let host = match random.u32(..8) {
        0..4 => return None,
        4 | 5 => return Some(Loss::Link(place)),
        6 => place,
        _ => place + shape.plane_size(),
    };
    Some(Loss::Host(Fault {
        kind: Kind::Kill { disk: DiskAfterKill::Emptied },
        target: Some(Target::Host(host)),
        cell: Cells::All,
        session: None,
        at: Some(at),
        phase: None,
        lasts: random.bool().then_some(Duration::from_secs(10)),
        times: 1,
        every: None,
    }))
}
