//! Far handovers, and a forwarder that cannot be trusted.
//!
//! A real host delivers each message once and in order, whatever happens to its duplicate. The simulation is
//! harsher: the protocol sees a faulty forwarder's repeated and late duplicates, and must tolerate them.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::HostId;
use statite_sky::{FarHandovers, SkyConfig, WrittenLink};

use crate::rng::{Rng, ms};

/// Gives this module its own random stream, so that far handovers do not change a seed's other draws.
const SEED_MASK: u64 = 0xf0a7;

/// For one seed in four, puts hosts in groups of near neighbours that are 20 to 80 ms from each other.
pub(crate) fn with_far_hops(seed: u64, sky: SkyConfig) -> SkyConfig {
    let (mut rng, Some(train)) = (Rng::new(seed ^ SEED_MASK), &sky.train) else { return sky };
    if !rng.percent(25) {
        return sky;
    }
    let (group, delay_ms) = (rng.pick(&[2, 3]), Some(rng.pick(&[20.0, 40.0, 80.0])));
    let pairs = (0..train.hosts).flat_map(|a| (0..a).map(move |b| [a, b]));
    let far = pairs.filter(|[a, b]| a / group != b / group);
    let links = far.map(|between| WrittenLink { between, delay_ms, mbit: None }).collect();
    let far_handovers = if rng.percent(85) { FarHandovers::Forwarded } else { FarHandovers::Prepared };
    SkyConfig { links, far_handovers, ..sky }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Working,
    Dead,
    /// It drops, repeats and delays copies.
    Erratic,
}

pub(crate) struct Forwarder {
    rng: Rng,
    /// The states that it can be in.
    states: &'static [State],
    /// Its present state, and when that ends.
    state: (State, Duration),
    /// Between two hosts, when the last message with a copy was sent and when it was delivered.
    last: BTreeMap<(HostId, HostId), (Duration, Duration)>,
}

impl Forwarder {
    pub fn new(seed: u64) -> Self {
        use State::{Dead, Erratic, Working};
        let mut rng = Rng::new(!seed ^ SEED_MASK);
        let states = rng.pick(&[&[Working][..], &[Working, Dead], &[Working, Working, Dead, Erratic]]);
        Self { rng, states, state: (Working, Duration::ZERO), last: BTreeMap::new() }
    }

    /// When a message is delivered, and when it is delivered again. It arrives at `by_mesh`, and its copy would
    /// at `by_site`. Also returns what to count.
    pub fn carry(
        &mut self,
        pair: (HostId, HostId),
        now: Duration,
        [by_mesh, by_site]: [Duration; 2],
    ) -> (Duration, Option<Duration>, &'static str) {
        // Changes come so often that most fall within a handover.
        if now >= self.state.1 {
            self.state = (self.rng.pick(self.states), now + self.rng.span(ms(5), ms(600)));
        }
        let earlier = self.last.get(&pair).filter(|&&(sent, _)| now < sent + ms(1_000));
        let in_order = earlier.map_or(by_mesh, |&(_, delivered)| by_site.max(delivered).min(by_mesh));
        let fate = match (self.state.0, self.rng.below(4)) {
            (State::Dead, _) | (State::Erratic, 0) => (by_mesh, None, "copies lost"),
            (State::Erratic, 1) => (in_order, Some(by_mesh), "copies repeated"),
            (State::Erratic, 2) => {
                (by_mesh, Some(by_site + self.rng.span(ms(0), ms(3_000))), "copies delayed")
            }
            _ => (in_order, None, "copies forwarded"),
        };
        self.last.insert(pair, (now, fate.0));
        fate
    }
}
