//! Finds the path between two parties, and caches it for a short time.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use statite_sky::HostId;

use crate::clock::{MILLISECOND, Nanos, nanos};
use crate::link::Class;
use crate::path::{Mark, Medium, Path};
use crate::shared::Shared;
use crate::{LinkId, Party, Quality, TerminalId};

/// How long a ground path is cached. A window's edge may be off by this much.
const GROUND_LIFE: Nanos = 5 * MILLISECOND;

/// Laser paths change slowly, and come from a table that all threads share.
const LASER_LIFE: Nanos = 50 * MILLISECOND;

/// One thread's cache of paths.
#[derive(Default)]
pub(crate) struct Paths(FxHashMap<(Party, Party, Mark), Answer>);

#[derive(Default)]
struct Answer {
    expires: Nanos,
    path: Option<Arc<Path>>,
}

impl Paths {
    pub fn between(
        &mut self,
        from: Party,
        to: Party,
        mark: Mark,
        at: Nanos,
        shared: &Shared,
    ) -> Option<Arc<Path>> {
        let Answer { expires, path } = self.0.entry((from, to, mark)).or_default();
        if at >= *expires {
            let between_hosts = matches!((from, to), (Party::Host(_), Party::Host(_)));
            *expires = at + if between_hosts { LASER_LIFE } else { GROUND_LIFE };
            *path = find(from, to, mark, at, shared).map(Arc::new);
        }
        path.clone()
    }

    pub fn forget_stale(&mut self, now: Nanos) {
        self.0.retain(|_, answer| answer.expires > now);
    }
}

fn find(from: Party, to: Party, mark: Mark, at: Nanos, shared: &Shared) -> Option<Path> {
    let Shared { sky, settings, links, .. } = shared;
    let machine = shared.machine_of(to)?;
    let route = mark.filter(|_| sky.has_link_priority()).unwrap_or_default();
    let path = |medium, links, delay, Quality { jitter, loss }| {
        let is_preferred = sky.has_link_priority() && mark.is_none() && matches!(medium, Medium::Laser);
        let class = if is_preferred { Class::Preferred } else { Class::Ordinary };
        Some(Path { medium, links, class, route, delay: nanos(delay), jitter: nanos(jitter), loss, machine })
    };
    let ground = |terminal: TerminalId, host: HostId, up: bool| {
        let Some(site) = settings.terminals.get(terminal.0 as usize)?.site else {
            return path(Medium::Wire, Vec::new(), Default::default(), Quality::default());
        };
        let delay = sky.ground_delay(host, site, shared.clock.sky_time(at))?;
        let link = if up { LinkId::Up(site, host) } else { LinkId::Down(host, site) };
        let medium = if settings.forwarders.contains(&terminal) { Medium::Forwarded } else { Medium::Ground };
        path(medium, vec![links.get(link, sky.ground_bits_per_second())], delay, settings.ground)
    };
    match (from, to) {
        (Party::Host(from), Party::Host(to)) => {
            let route = shared.routes.between(from.host, to.host, route, at)?;
            let crossed =
                route.links.iter().map(|it| links.get(LinkId::Laser(it.from, it.to), it.bits_per_second));
            path(Medium::Laser, crossed.collect(), route.delay, settings.laser)
        }
        (Party::Terminal(terminal), Party::Host(to)) => ground(terminal, to.host, true),
        (Party::Host(from), Party::Terminal(terminal)) => ground(terminal, from.host, false),
        (Party::Terminal(from), Party::Terminal(to)) => {
            let site_of = |it: TerminalId| {
                settings.terminals.get(it.0 as usize).filter(|_| settings.site_links.contains(&it))?.site
            };
            let quality = Quality { jitter: settings.site_delay / 2, loss: 0.0 };
            (site_of(from)? == site_of(to)?)
                .then(|| path(Medium::Site, Vec::new(), settings.site_delay, quality))?
        }
    }
}
