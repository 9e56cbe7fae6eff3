//! Whether a sky leaves room for each promise. Expect one that fails here to fail in a run; one that
//! holds here still has to be shown in a run.

use std::fmt;

use super::{Forecast, GroundUse};

/// The promised 95th percentile of the pause.
const PAUSE_MS: f64 = 10.0;
/// The promised least average stay, in orbit time.
const STAY_S: f64 = 60.0;
/// The share of session time that should have a standby in range.
const STANDBY_SHARE: f64 = 0.99;
/// Beyond this share of a link, logs queue behind each other and leave no room for bases.
const LIVE_LINK_SHARE: f64 = 0.8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub promise: &'static str,
    pub can_be_met: bool,
    /// The figure that decides it.
    pub finding: String,
    /// What would help, if it cannot be met.
    pub remedy: &'static str,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:<4} {:<9} {}", if self.can_be_met { "yes" } else { "NO" }, self.promise, self.finding)?;
        if self.can_be_met { Ok(()) } else { write!(f, "\n{:15}{}", "", self.remedy) }
    }
}

impl Forecast {
    pub fn verdicts(&self) -> Vec<Verdict> {
        let verdicts = [
            self.pause(),
            self.coverage(),
            self.service(),
            self.standby(),
            self.moves(),
            self.link_room(),
            self.seeding(),
        ];
        verdicts.into_iter().chain(self.ground.map(ground_room)).collect()
    }

    fn pause(&self) -> Verdict {
        let p95 = self.pauses_ms().quantile(0.95);
        Verdict {
            promise: "pause",
            can_be_met: p95.is_none_or(|p95| p95 <= PAUSE_MS),
            finding: p95.map_or("no handover is planned".to_owned(), |p95| {
                format!("light time alone gives a p95 of {p95:.1} ms; the promise is {PAUSE_MS} ms")
            }),
            remedy: "Successors are too far: run forwarders and set far_handovers, or put more hosts in each plane.",
        }
    }

    fn coverage(&self) -> Verdict {
        let gaps = || self.sites.iter().flat_map(|site| &site.gaps);
        let longest = gaps().map(|&(from, until)| until - from).max();
        Verdict {
            promise: "coverage",
            can_be_met: longest.is_none(),
            finding: longest.map_or("every site always has a host in range".to_owned(), |longest| {
                let sites = self.sites.iter().filter(|site| !site.gaps.is_empty()).count();
                format!(
                    "gaps: {}, sites with gaps: {sites}, the longest {:.1} s",
                    gaps().count(),
                    longest.as_secs_f64()
                )
            }),
            remedy: "Sessions are refused during a gap: add hosts, or lower min_elevation.",
        }
    }

    fn service(&self) -> Verdict {
        let (served, covered) = (self.share(|site| site.served_s), self.share(|site| site.covered_s));
        Verdict {
            promise: "overhead",
            can_be_met: served >= covered,
            finding: format!(
                "the source is in range for {:.2}% of session time; some host is for {:.2}%",
                100.0 * served,
                100.0 * covered
            ),
            remedy: "The hosts in range are full, too slow, or not seeded in time: raise their limits or link_mbit.",
        }
    }

    fn standby(&self) -> Verdict {
        let (had, offered) = (self.share(|site| site.standby_s), self.share(|site| site.standby_offered_s));
        Verdict {
            promise: "standby",
            can_be_met: had >= STANDBY_SHARE,
            finding: format!(
                "one is in range for {:.2}% of session time; the sky offers one for {:.2}%",
                100.0 * had,
                100.0 * offered
            ),
            remedy: "Losing a source without one means a refusal: keep two hosts with room in range.",
        }
    }

    fn moves(&self) -> Verdict {
        let stays = self.stays_s();
        let count = stays.values().len();
        let mean = (count > 0).then(|| stays.values().iter().sum::<f64>() / count as f64 * self.speedup);
        let forced = if mean.is_some_and(|mean| mean < STAY_S) { ", forced by the windows" } else { "" };
        let short = stays.quantile(0.05);
        Verdict {
            promise: "moves",
            // Short windows excuse frequent moves, but a pause is measured against the 2.5 s before it.
            can_be_met: short.is_none_or(|short| short >= 3.0),
            finding: mean.zip(short).map_or("no stay ends within the forecast".to_owned(), |(mean, short)| {
                format!("one per {mean:.0} s of orbit time{forced}; 95% of stays last {short:.1} real seconds or more")
            }),
            remedy: "Handovers less than 3 s apart run into each other: lower speedup.",
        }
    }

    fn link_room(&self) -> Verdict {
        let share = self.links.iter().map(|link| link.live_mbit / link.capacity_mbit).fold(0.0, f64::max);
        Verdict {
            promise: "links",
            can_be_met: share <= LIVE_LINK_SHARE,
            finding: format!("logs take up to {:.0}% of one link", 100.0 * share),
            remedy: "Live traffic would queue: raise link_mbit, or limit hosts so that sessions spread.",
        }
    }

    fn seeding(&self) -> Verdict {
        Verdict {
            promise: "seeding",
            can_be_met: self.late_successors == 0,
            finding: format!(
                "{} successors lack their base 4 s before their source sets",
                self.late_successors
            ),
            remedy: "Bases cannot arrive in time: raise link_mbit or reach_before_s, or lower speedup or the state's size.",
        }
    }
}

fn ground_room(GroundUse { handovers, growth, peak_share }: GroundUse) -> Verdict {
    Verdict {
        promise: "ground",
        can_be_met: peak_share <= LIVE_LINK_SHARE,
        finding: format!(
            "{handovers} handovers go through a site and add {:.1}% to its bytes; a ground link is up to {:.0}% full then",
            100.0 * growth,
            100.0 * peak_share
        ),
        remedy: "Forwarded logs would queue with clients' inputs: raise ground_mbit, or set far_handovers to \"prepared\".",
    }
}
