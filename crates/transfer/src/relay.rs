//! Relays the pieces of striped transfers, at either end of a thin link.
//!
//! The relay at the near end is the only sender of pieces on its link, whichever donor they come from. So one
//! throttle tracks the link's spare capacity, and no transfer has to discover that again.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_protocol::HostId;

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

/// Probes have their own timer here. On a thin link, pieces are so far apart that probes sent with them would
/// notice too late that log traffic had joined the link.
const PROBE_INTERVAL: Duration = Duration::from_millis(12);

struct RelayLink {
    path: Path,
    waiting: VecDeque<(Stripe, Bytes)>,
    /// When the next piece may leave.
    due: Instant,
    probe_at: Instant,
}

/// The links that this host relays over, keyed by the host at the far end.
#[derive(Default)]
pub(crate) struct Relay(BTreeMap<HostId, RelayLink>);

impl Relay {
    /// Takes a piece that is not for this host, from its donor or from the previous relay.
    pub fn pass_on(&mut self, stripe: Stripe, piece: Bytes, transport: &mut impl Transport, now: Instant) {
        let (me, (near, far)) = (transport.host(), stripe.link);
        if me == near {
            let new =
                || RelayLink { path: Path::new(far, now), waiting: VecDeque::new(), due: now, probe_at: now };
            let waiting = &mut self.0.entry(far).or_insert_with(new).waiting;
            waiting.extend((waiting.len() < MOST_WAITING).then_some((stripe, piece)));
        } else {
            let next = if me == far { stripe.receiver } else { near };
            transport.set_rate(next, stripe.bytes_per_second.saturating_mul(WIDE_LINK_RATE_FACTOR));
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
        self.path.refresh(|| transport.route(far).unwrap_or_default(), LINK_SHARE, unknown_rate, now);
        self.path.fill(self.waiting.iter().any(|(stripe, _)| stripe.is_behind));
        if now >= self.probe_at {
            self.probe_at = now + PROBE_INTERVAL;
            transport.send(far, Message::LinkProbe(self.path.probe(now)));
        }
        while self.due <= now && transport.queued(far) < MAX_QUEUED {
            let (stripe, piece) = self.waiting.pop_front()?;
            self.path.spend(piece.len());
            // A piece takes many milliseconds of a thin link, so any burst above the pace would be a long queue.
            let pace = self.path.pace();
            transport.set_rate(far, (1.02 * pace) as u64);
            self.due = self.due.max(now - CATCH_UP) + Duration::from_secs_f64(piece.len() as f64 / pace);
            transport.send_stripe(far, stripe, piece);
        }
        (!self.waiting.is_empty()).then(|| self.due.min(self.probe_at).max(now + CATCH_UP / 2))
    }
}
