//! Relays the pieces of striped transfers, at either end of a thin link.
//!
//! The relay at the near end is the only sender of pieces on its link, whichever donor they come from. So one
//! throttle tracks the link's spare capacity, and no transfer has to discover that again.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_protocol::HostId;
use statite_sky::RouteNumber;

use crate::path::Path;
use crate::transport::{CATCH_UP, MAX_QUEUED, Transport};
use crate::wire::{Message, Stripe};

/// Beyond this many pieces for one link, more are dropped. Their donors send them again.
const MOST_WAITING: usize = 512;
/// The share of a link that pieces may take. No other donor plans transfers on it, and the throttle leaves room
/// for live traffic.
const LINK_SHARE: f64 = 0.95;
/// On the wide links before and after a thin one, pieces are spread out to this many times its rate.
const WIDE_LINK_RATE_FACTOR: u64 = 3;

struct RelayLink {
    path: Path,
    waiting: VecDeque<(Stripe, Bytes)>,
    /// When the last piece was due, and its bytes. The next is due once those have left, at whatever the pace is by then.
    last: (Instant, usize),
}

/// The links that this host relays over, keyed by the host at the far end.
#[derive(Default)]
pub(crate) struct Relay(BTreeMap<HostId, RelayLink>);

impl Relay {
    /// Takes a piece that is not for this host, from its donor or from the previous relay.
    pub fn pass_on(&mut self, stripe: Stripe, piece: Bytes, transport: &mut impl Transport, now: Instant) {
        let (me, (near, far)) = (transport.host(), stripe.link);
        if me == near {
            let new = || RelayLink { path: Path::new(far, now), waiting: VecDeque::new(), last: (now, 0) };
            let waiting = &mut self.0.entry(far).or_insert_with(new).waiting;
            waiting.extend((waiting.len() < MOST_WAITING).then_some((stripe, piece)));
        } else {
            let next = if me == far { stripe.receiver } else { near };
            transport.set_rate(
                next,
                RouteNumber::QUICKEST,
                stripe.bytes_per_second.saturating_mul(WIDE_LINK_RATE_FACTOR),
            );
            transport.send_stripe(next, stripe, piece);
        }
    }

    pub fn on_echo(&mut self, from: HostId, probe: u64, now: Instant) {
        self.0.get_mut(&from).into_iter().for_each(|link| link.path.echoed(probe, now));
    }

    /// Sends the pieces that are due, and returns when to call again.
    pub fn poll(&mut self, transport: &mut impl Transport, now: Instant) -> Option<Instant> {
        self.0.retain(|_, link| !link.waiting.is_empty() || !link.path.is_stale(now));
        let busy = self.0.iter_mut().filter(|(_, link)| !link.waiting.is_empty());
        busy.filter_map(|(&far, link)| link.send(far, transport, now)).min()
    }
}

impl RelayLink {
    fn send(&mut self, far: HostId, transport: &mut impl Transport, now: Instant) -> Option<Instant> {
        let unknown_rate = self.waiting.front()?.0.bytes_per_second;
        // The other routes cross the links of other relays.
        let route = || (transport.route(far).unwrap_or_default(), transport.marked_routes(far).min(1));
        self.path.refresh(route, LINK_SHARE, unknown_rate, now);
        self.path.fill(self.waiting.iter().any(|(stripe, _)| stripe.is_behind));
        self.path.due_probe(now).into_iter().for_each(|probe| transport.send(far, Message::LinkProbe(probe)));
        // A piece takes many milliseconds of a thin link, so any burst above the pace would be a long queue.
        transport.set_rate(far, RouteNumber::QUICKEST, (1.02 * self.path.pace()) as u64);
        while self.due() <= now && transport.queued(far, RouteNumber::QUICKEST) < MAX_QUEUED {
            let (stripe, piece) = self.waiting.pop_front()?;
            self.path.spend(piece.len());
            self.last = (self.due().max(now - CATCH_UP), piece.len());
            transport.send_stripe(far, stripe, piece);
        }
        let next = self.path.probe_at().map_or(self.due(), |probe_at| probe_at.min(self.due()));
        (!self.waiting.is_empty()).then(|| next.max(now + CATCH_UP / 2))
    }

    fn due(&self) -> Instant {
        self.last.0 + Duration::from_secs_f64(self.last.1 as f64 / self.path.pace())
    }
}
