//! What each session is given to do.

use std::collections::BTreeMap;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use statite_reference::Settings;
use statite_sky::{SiteId, Sky};

use super::Scenario;

/// One session's inputs, and what the reference app does with them. Rates are per real second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Video packets per second, key frames included.
    pub video_rate: f64,
    pub video_bytes: usize,
    /// Frames per second. Each frame's packets are paced over its interval.
    pub frame_rate: f64,
    /// The time between key frames; zero for none.
    pub key_frame_s: f64,
    /// How many times larger than other frames a key frame is.
    pub key_frame_factor: f64,
    /// Telemetry packets per second.
    pub telemetry_rate: f64,
    pub telemetry_bytes: usize,
    /// Clients that attach to the session. The first sends the inputs above.
    pub clients: u32,
    /// Telemetry packets per second from each client after the first.
    pub guest_rate: f64,
    /// Times in which the clients stay connected and have no inputs, in order.
    pub quiet: Vec<Quiet>,

    /// The app's state, resident from the start.
    pub state_mib: u32,
    /// What the state grows by in each second of inputs.
    pub growth_mib_per_s: f64,
    /// The share of the state that does not compress.
    pub incompressible: f64,
    /// Every payload is written into a ring of this size, within the state. It shrinks to at most
    /// a quarter of the state, and so does the hot region.
    pub ring_mib: u32,
    /// Small writes per input.
    pub writes: u32,
    /// The size of the hot region, which drifts through the state.
    pub hot_mib: u32,
    /// The share of small writes that fall in the hot region. The rest fall anywhere.
    pub hot_share: f64,
    /// Work per input, as the time it takes under Cranelift at speed 1.
    pub compute_us: f64,

    /// Reads of the clock per second.
    pub clock_rate: f64,
    /// Draws of randomness per second.
    pub random_rate: f64,
    /// Reads of the host-local probe per second.
    pub probe_rate: f64,
    /// Outside effects per second.
    pub effect_rate: f64,
    /// Overlays per second, sent to every client.
    pub overlay_rate: f64,
    pub overlay_bytes: usize,
}

impl Default for Load {
    fn default() -> Self {
        let app = Settings::default();
        Self {
            video_rate: 500.0,
            video_bytes: 1200,
            frame_rate: 30.0,
            key_frame_s: 2.0,
            key_frame_factor: 5.0,
            telemetry_rate: 3500.0,
            telemetry_bytes: 80,
            clients: 1,
            guest_rate: 60.0,
            quiet: Vec::new(),
            state_mib: app.state_mib,
            growth_mib_per_s: app.growth_rate,
            incompressible: app.incompressible,
            ring_mib: app.ring_mib,
            writes: app.writes,
            hot_mib: app.hot_mib,
            hot_share: app.hot_share,
            compute_us: app.compute_us,
            clock_rate: app.clock_rate,
            random_rate: app.random_rate,
            probe_rate: app.probe_rate,
            effect_rate: app.effect_rate,
            overlay_rate: app.overlay_rate,
            overlay_bytes: app.overlay_bytes,
        }
    }
}

impl Load {
    /// Inputs per second from all of the session's clients.
    pub fn input_rate(&self) -> f64 {
        self.video_rate + self.telemetry_rate + self.guests_rate()
    }

    pub fn bytes_per_second(&self) -> f64 {
        let telemetry = (self.telemetry_rate + self.guests_rate()) * self.telemetry_bytes as f64;
        self.video_rate * self.video_bytes as f64 + telemetry
    }

    pub fn state_bytes(&self) -> u64 {
        u64::from(self.state_mib) << 20
    }

    /// The largest that the state can be after receiving inputs for `time`.
    pub fn state_bytes_after(&self, time: Duration) -> u64 {
        self.state_bytes() + (self.growth_mib_per_s * time.as_secs_f64() * f64::from(1 << 20)) as u64
    }

    /// For how much of the first `time` there are inputs.
    pub fn active_during(&self, time: Duration) -> Duration {
        time - self.quiet.iter().map(|it| it.lasts.min(time.saturating_sub(it.at))).sum::<Duration>()
    }

    pub fn is_quiet(&self, time: Duration) -> bool {
        self.quiet.iter().any(|it| (it.at..it.at + it.lasts).contains(&time))
    }

    fn guests_rate(&self) -> f64 {
        self.guest_rate * f64::from(self.clients.saturating_sub(1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Quiet {
    /// Counted from the start of the session's own load.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub at: Duration,
    #[serde(rename = "for", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub lasts: Duration,
}

/// Some sessions at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SessionGroup {
    /// The site's name. If it is left out, every site gets such a group.
    pub site: Option<String>,
    pub count: u32,
    /// The profile of these sessions, apart from those in `mix`. The default is `load`.
    pub profile: Option<String>,
    /// The share of sessions that have each of these profiles, such as `{ video = 0.1 }`.
    /// Fractions of a session carry over to the next group.
    #[serde(default)]
    pub mix: BTreeMap<String, f64>,
    /// When an operator creates them, counted from the start of the load. By default they are there before it.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub opens: Option<Duration>,
    /// When their inputs end, after which an operator closes them.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub closes: Option<Duration>,
    /// Each of a site's sessions opens and closes this much later than the one before.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub every: Option<Duration>,
}

impl SessionGroup {
    pub(super) fn lifetime(&self, place: u32) -> Lifetime {
        let later = |time: Duration| time + self.every.unwrap_or_default() * place;
        Lifetime { opens: self.opens.map(later), closes: self.closes.map(later) }
    }
}

/// Times count from the start of the load. By default a session is open throughout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lifetime {
    pub opens: Option<Duration>,
    pub closes: Option<Duration>,
}

impl Lifetime {
    /// A new session must answer this soon, unless there is overload.
    pub const OPENS_WITHIN: Duration = Duration::from_secs(10);
    /// A closed session's memory and disk must be released within this time. Hosts keep them for up to 20 s on purpose.
    pub const RECLAIMED_WITHIN: Duration = Duration::from_secs(25);

    pub fn is_open(self, time: Duration) -> bool {
        self.opens.is_none_or(|opens| opens <= time) && self.closes.is_none_or(|closes| time < closes)
    }
}

/// One session of a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionPlan {
    /// Its site and its number there, such as `north-3`.
    pub name: String,
    pub site: SiteId,
    pub profile: Option<String>,
    pub load: Load,
    pub lifetime: Lifetime,
}

impl Scenario {
    /// Every session, in the order by which faults number them.
    pub fn session_plans(&self, sky: &Sky) -> Vec<SessionPlan> {
        let mut plans = Vec::new();
        let mut counts = BTreeMap::<SiteId, u32>::new();
        let mut owed = BTreeMap::<&String, f64>::new();
        for group in &self.sessions {
            let wanted =
                |&site: &SiteId| group.site.is_none() || group.site.as_deref() == sky.site_name(site);
            for (site, place) in
                sky.sites().filter(wanted).flat_map(|site| (0..group.count).map(move |place| (site, place)))
            {
                let profile = next_of_mix(&group.mix, &mut owed).or(group.profile.as_ref());
                let load = profile.and_then(|name| self.profiles.get(name)).unwrap_or(&self.load);
                let drawn = self.uneven.as_ref().map(|it| it.load_of(self.seed, plans.len() as u32, load));
                let load = drawn.as_ref().unwrap_or(load);
                let number = counts.entry(site).or_default();
                *number += 1;
                let name = format!("{}-{number}", sky.site_name(site).unwrap_or_default());
                let lifetime = group.lifetime(place);
                plans.push(SessionPlan {
                    name,
                    site,
                    profile: profile.cloned(),
                    load: load.clone(),
                    lifetime,
                });
            }
        }
        plans
    }
}

/// Assigns profiles evenly instead of at random, so that a small scenario gets its share of each.
fn next_of_mix<'a>(
    mix: &'a BTreeMap<String, f64>,
    owed: &mut BTreeMap<&'a String, f64>,
) -> Option<&'a String> {
    for (name, share) in mix {
        *owed.entry(name).or_default() += share;
    }
    let name = mix.keys().filter(|name| owed[name] >= 0.5).max_by(|a, b| owed[a].total_cmp(&owed[b]))?;
    *owed.entry(name).or_default() -= 1.0;
    Some(name)
}

pub(crate) fn app_settings(load: &Load, seed: u64) -> Settings {
    Settings {
        seed,
        input_rate: load.input_rate(),
        state_mib: load.state_mib,
        growth_rate: load.growth_mib_per_s,
        incompressible: load.incompressible,
        ring_mib: load.ring_mib,
        writes: load.writes,
        hot_mib: load.hot_mib,
        hot_share: load.hot_share,
        compute_us: load.compute_us,
        clock_rate: load.clock_rate,
        random_rate: load.random_rate,
        probe_rate: load.probe_rate,
        effect_rate: load.effect_rate,
        overlay_rate: load.overlay_rate,
        overlay_bytes: load.overlay_bytes,
    }
}
