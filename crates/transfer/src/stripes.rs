//! A donor's side of a transfer that is striped over parallel thin links.
//!
//! Each piece goes to the host at the near end of one link, whose [`Relay`](crate::relay::Relay) paces it
//! across. The donor keeps a few pieces in flight over each link, so each carries what it has room for. It
//! keeps a piece until the receiver acknowledges it, since any host on the way may be lost.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_sky::{HostId, Link, LinkId};

use crate::wire::PIECE;

/// Pieces in flight beyond a link's bandwidth-delay product: one that is being sent, and two in case a thread is late.
const SPARE_PIECES: usize = 3;
/// The assumed time from the donor to a link and from the receiver back, on top of the link's own round trip.
const DETOUR_TIME: Duration = Duration::from_millis(30);
/// A piece is sent again over another link once it has taken this many times as long as that link's pieces do.
const OVERDUE: u32 = 3;
/// While there are new pieces to send, it must also be this old, since a copy takes room from them.
const LONG_OVERDUE: Duration = Duration::from_secs(2);
/// A piece stops counting against its link after this, in case only its acknowledgement was lost.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(10);
/// Relays are asked whether they are up once a link has delivered nothing for this long, and have as long to answer.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);
const ASK_INTERVAL: Duration = Duration::from_millis(100);
// A dead link's pieces must be resent over other links before that link is given new ones.
const _: () = assert!(LONG_OVERDUE.as_micros() < IN_FLIGHT_TIMEOUT.as_micros());

#[derive(Clone)]
pub(crate) struct Piece {
    pub number: u64,
    pub message: Bytes,
    /// Where in the stream it ends.
    pub end: u64,
}

struct LinkState {
    link: LinkId,
    /// Other pairs of hosts whose route crosses the link, and the one that is in use.
    bypasses: Vec<LinkId>,
    bypass: Option<LinkId>,
    bytes_per_second: u64,
    window: usize,
    /// Each piece's number, and when it was sent.
    in_flight: Vec<(u64, Instant)>,
    /// The time from sending to acknowledgement, for the latest piece.
    latency: Option<Duration>,
}

impl LinkState {
    fn new(link: &Link) -> Self {
        let held = link.bytes_per_second() * (2 * link.delay + DETOUR_TIME).as_secs_f64();
        Self {
            link: link.id(),
            bypasses: Vec::new(),
            bypass: None,
            bytes_per_second: link.bytes_per_second() as u64,
            window: held as usize / PIECE + SPARE_PIECES,
            in_flight: Vec::new(),
            latency: None,
        }
    }

    fn relays(&self) -> LinkId {
        self.bypass.unwrap_or(self.link)
    }

    fn seems_dead(&self, now: Instant) -> bool {
        let is_overdue = self.in_flight.first().is_some_and(|&(_, sent_at)| now > sent_at + ANSWER_WITHIN);
        is_overdue && self.latency.is_none() && !self.bypasses.is_empty()
    }

    fn avoid(&mut self, silent: &[HostId]) {
        let works = |&(near, far): &LinkId| !silent.contains(&near) && !silent.contains(&far);
        let bypass = self.bypasses.iter().copied().find(works).filter(|_| !works(&self.link));
        if std::mem::replace(&mut self.bypass, bypass) != bypass {
            self.in_flight.clear();
        }
    }
}

pub(crate) struct Stripes {
    links: Vec<LinkState>,
    /// The ordinary route, as a link from the donor to the receiver. It is added to `links` if none of those works.
    fallback: Option<Link>,
    /// Unacknowledged pieces, each with when it was last sent.
    unconfirmed: BTreeMap<u64, (Piece, Instant)>,
    pieces: u64,
    has_sent_all: bool,
    /// When a piece last arrived, or none was awaited.
    advanced: Instant,
    /// The relays that have yet to answer, and from when they count as down.
    silent: Vec<HostId>,
    down_from: Option<Instant>,
    ask_at: Instant,
}

impl Stripes {
    pub fn new(links: &[Link], fallback: Link, now: Instant) -> Self {
        Self {
            links: links.iter().map(LinkState::new).collect(),
            fallback: Some(fallback),
            unconfirmed: BTreeMap::new(),
            pieces: 0,
            has_sent_all: false,
            advanced: now,
            silent: Vec::new(),
            down_from: None,
            ask_at: now,
        }
    }

    /// A satellite's lasers go on working while its host is down, so a link can be used without its relay. But pieces
    /// that are merely slow are no reason to, since a second sender would overfill the link.
    pub fn plan_bypasses(&mut self, ends: [HostId; 2], bypasses: impl Fn(LinkId) -> Vec<LinkId>) {
        for state in &mut self.links {
            state.bypasses = bypasses(state.link);
            let relays = [state.link.0, state.link.1].into_iter();
            self.silent.extend(relays.filter(|it| !state.bypasses.is_empty() && !ends.contains(it)));
        }
    }

    /// The relays to ask now whether they are up. A full link drops such a question, or its answer.
    pub fn roll_call(&mut self, now: Instant) -> &[HostId] {
        if self.down_from.is_none() && self.links.iter().any(|state| state.seems_dead(now)) {
            self.down_from = Some(now + ANSWER_WITHIN);
        }
        if self.down_from.is_none() || now < self.ask_at {
            return &[];
        }
        self.ask_at = now + ASK_INTERVAL;
        &self.silent
    }

    pub fn on_answer(&mut self, from: HostId) {
        self.silent.retain(|&host| host != from);
    }

    pub fn on_arrived(&mut self, number: u64, link: LinkId, now: Instant) {
        self.unconfirmed.remove(&number);
        [link.0, link.1].into_iter().for_each(|relay| self.on_answer(relay));
        self.advanced = now;
        for state in self.links.iter_mut().filter(|state| state.relays() == link) {
            if let Some(place) = state.in_flight.iter().position(|&(other, _)| other == number) {
                state.latency = Some(now - state.in_flight.remove(place).1);
            }
        }
    }

    /// Whether pieces are awaited, and none has arrived for a long time.
    pub fn is_stuck(&self, now: Instant) -> bool {
        !self.unconfirmed.is_empty() && now > self.advanced + LONG_OVERDUE
    }

    pub fn first_link(&self) -> LinkId {
        self.links[0].link
    }

    pub fn is_complete(&self) -> bool {
        self.has_sent_all && self.unconfirmed.is_empty()
    }

    /// The next piece to send, with its link and that link's rate. `fresh` gives the stream's next message, where that
    /// ends, and whether it is the last.
    pub fn next(
        &mut self,
        now: Instant,
        fresh: impl FnOnce() -> Option<(Bytes, u64, bool)>,
    ) -> Option<(Piece, LinkId, u64)> {
        if self.unconfirmed.is_empty() {
            self.advanced = now;
        } else if let Some(route) = self.fallback.take_if(|_| now > self.advanced + LONG_OVERDUE) {
            self.links.push(LinkState { latency: Some(Duration::ZERO), ..LinkState::new(&route) });
        }
        if self.down_from.is_some_and(|it| now > it) {
            self.links.iter_mut().for_each(|state| state.avoid(&self.silent));
        }
        self.links
            .iter_mut()
            .for_each(|state| state.in_flight.retain(|&(_, sent_at)| now < sent_at + IN_FLIGHT_TIMEOUT));
        let open = self.links.iter_mut().filter(|state| state.in_flight.len() < state.window);
        let state =
            open.min_by_key(|state| (state.in_flight.len(), state.latency.unwrap_or(Duration::MAX)))?;

        let least = if self.has_sent_all { Duration::ZERO } else { LONG_OVERDUE };
        let limit = state.latency.map_or(IN_FLIGHT_TIMEOUT, |latency| (OVERDUE * latency).max(least));
        let is_elsewhere = |number| state.in_flight.iter().all(|&(other, _)| other != number);
        let overdue = self
            .unconfirmed
            .values()
            .find(|(piece, sent_at)| now > *sent_at + limit && is_elsewhere(piece.number));
        let piece = match overdue {
            Some((piece, _)) => piece.clone(),
            None if self.has_sent_all => return None,
            None => {
                let (message, end, last) = fresh()?;
                (self.pieces, self.has_sent_all) = (self.pieces + 1, last);
                Piece { number: self.pieces, message, end }
            }
        };
        self.unconfirmed.insert(piece.number, (piece.clone(), now));
        state.in_flight.push((piece.number, now));
        Some((piece, state.relays(), state.bytes_per_second))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(from: u32) -> Link {
        Link { from: HostId(from), to: HostId(9), delay: Duration::ZERO, bits_per_second: 8_000_000 }
    }

    /// Sends 100 pieces, over links that each take the given tenths of a second per piece, or lose it if
    /// `None`. Returns how many each link delivered.
    fn deliveries(tenths: [Option<u32>; 3]) -> [u32; 3] {
        let start = Instant::now();
        let mut stripes = Stripes::new(&[link(0), link(1)], link(2), start);
        let (mut queues, mut delivered, mut made) = ([const { Vec::new() }; 3], [0; 3], 0);
        for tick in 0..1000 {
            let now = start + Duration::from_millis(100) * tick;
            let mut fresh = || {
                made += 1;
                Some((Bytes::new(), made, made == 100))
            };
            while let Some((piece, (near, _), _)) = stripes.next(now, &mut fresh) {
                queues[near.0 as usize].push(piece.number);
            }
            for (state, queue) in queues.iter_mut().enumerate() {
                if tenths[state].is_some_and(|tenths| tick % tenths == 0) && !queue.is_empty() {
                    stripes.on_arrived(queue.remove(0), link(state as u32).id(), now);
                    delivered[state] += 1;
                }
            }
            if stripes.is_complete() {
                return delivered;
            }
        }
        panic!("it never ended: {delivered:?}");
    }

    #[test]
    fn each_link_carries_what_it_has_room_for() {
        let [fast, slow, direct] = deliveries([Some(1), Some(3), Some(1)]);
        assert!((73..=77).contains(&fast) && fast + slow <= 103 && direct == 0, "{fast} {slow} {direct}");
    }

    #[test]
    fn pieces_that_a_link_loses_go_over_another_or_by_the_ordinary_route() {
        assert_eq!(deliveries([None, Some(1), Some(1)]), [0, 100, 0]);
        assert_eq!(deliveries([None, None, Some(1)]), [0, 0, 100]);
    }
}
