//! The links between hosts, as first-in, first-out queues of bytes. Where links honour marks, what has none waits in a
//! queue of its own, and pieces get the capacity that it leaves.
//!
//! One message here stands for many packets that are sent over some time, so its bytes flow into each link of its route
//! at an even rate. As one burst they would make a queue that no real link has, and the transfer manager's throttle would back off.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, VecDeque};
use std::time::Duration;

use statite_simhost::Agenda;
use statite_sky::{HostId, ProcessId, RouteNumber};

use crate::event::Event;
use crate::event::{Lane, StreamId};
use crate::report::LinkBytes;
use crate::setup::Setup;

/// How long a route is cached.
const ROUTE_LIFE: Duration = Duration::from_millis(500);
/// A stream takes no more messages while this many bytes wait in it.
const MOST_HELD: u64 = 16 << 20;

#[derive(Default)]
struct Stream {
    last_arrival: Duration,
    /// Messages that met a full queue. They stand for dropped packets, and are retried each round trip.
    held: VecDeque<Message>,
    held_bytes: u64,
}

struct Message {
    bytes: u64,
    spread: Duration,
    event: Event,
}

struct Route {
    until: Duration,
    /// The light time and the links, if there is a route.
    way: Option<(Duration, Vec<usize>)>,
}

pub(crate) struct Network<'a> {
    setup: &'a Setup,
    links: Vec<Link>,
    numbers: BTreeMap<(HostId, HostId), usize>,
    routes: HashMap<(HostId, HostId, RouteNumber), Route>,
    streams: HashMap<StreamId, Stream>,
    /// Live and bulk bytes.
    pub sent: [u64; 2],
}

impl<'a> Network<'a> {
    pub fn new(setup: &'a Setup) -> Self {
        let (links, numbers, routes, streams) = Default::default();
        Self { setup, links, numbers, routes, streams, sent: [0; 2] }
    }

    /// Sends `bytes` evenly over `spread`. They are lost if there is no route.
    pub fn send(
        &mut self,
        agenda: &mut Agenda<Event>,
        id: StreamId,
        bytes: u64,
        spread: Duration,
        event: Event,
    ) {
        let now = agenda.now();
        let Some((light, wait, is_full)) = self.survey(id, now) else { return };
        let stream = self.streams.entry(id).or_default();
        if stream.held.is_empty() && !is_full {
            self.deliver(agenda, id, Message { bytes, spread, event }, light + wait);
        } else if stream.held_bytes < MOST_HELD {
            if stream.held.is_empty() {
                agenda.after(2 * light + wait, Event::Retry(id));
            }
            stream.held.push_back(Message { bytes, spread, event });
            stream.held_bytes += bytes;
        }
    }

    /// For the transfer manager's small messages, which wait for no stream.
    pub fn send_alone(
        &mut self,
        agenda: &mut Agenda<Event>,
        from: ProcessId,
        to: HostId,
        bytes: u64,
        event: Event,
    ) {
        let id = StreamId { from, to, lane: Lane::Requests };
        if let Some((light, wait, _)) = self.survey(id, agenda.now()) {
            self.carry(id, bytes, agenda.now(), Duration::ZERO);
            agenda.after(light + wait, event);
        }
    }

    /// A log sends all that it has held at once. The transfer manager's stream keeps to its rate, and so sends one piece at a time.
    pub fn retry(&mut self, agenda: &mut Agenda<Event>, id: StreamId) {
        loop {
            let survey = self.survey(id, agenda.now());
            let stream = self.streams.entry(id).or_default();
            let Some((light, wait, is_full)) = survey else {
                *stream = Stream { last_arrival: stream.last_arrival, ..Stream::default() };
                return;
            };
            if is_full && !stream.held.is_empty() {
                return agenda.after(2 * light + wait, Event::Retry(id));
            }
            let Some(mut message) = stream.held.pop_front() else { return };
            stream.held_bytes -= message.bytes;
            let is_paced = !id.lane.is_live() && !stream.held.is_empty();
            if is_paced {
                agenda.after(message.spread, Event::Retry(id));
            } else if id.lane.is_live() {
                message.spread = Duration::ZERO;
            }
            self.deliver(agenda, id, message, light + wait);
            if is_paced {
                return;
            }
        }
    }

    /// Call [`survey`](Self::survey) first, which gives the `delay`.
    fn deliver(&mut self, agenda: &mut Agenda<Event>, id: StreamId, message: Message, delay: Duration) {
        let (now, stream) = (agenda.now(), self.streams.entry(id).or_default());
        // A piece of a base is of use only once all of it is there. The inputs in an entry went one by one.
        let whole = if !id.lane.is_live() { message.spread } else { Duration::ZERO };
        stream.last_arrival = stream.last_arrival.max(now + delay + whole);
        agenda.at(stream.last_arrival, message.event);
        self.carry(id, message.bytes, now, message.spread);
    }

    pub fn held_bytes(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(0, |stream| stream.held_bytes)
    }

    /// Whether a log from this process is waiting for room on a link.
    pub fn holds_log_from(&self, from: ProcessId) -> bool {
        self.streams.iter().any(|(id, stream)| id.from == from && id.lane.is_live() && stream.held_bytes > 0)
    }

    pub fn carried(&self) -> Vec<LinkBytes> {
        self.numbers.values().map(|&number| self.links[number].carried).collect()
    }

    /// The light time, the time in queues, and whether one of those is full.
    fn survey(&mut self, id: StreamId, now: Duration) -> Option<(Duration, Duration, bool)> {
        let key @ (from, to, number) = route_key(id);
        if self.routes.get(&key).is_none_or(|route| now >= route.until) {
            // Traffic goes round a link that is down at once. Hosts are not told.
            let route =
                self.setup.sky.marked_route((from, to), number, now, &self.setup.scenario.links.down_at(now));
            let way =
                route.map(|route| (route.delay, route.links.iter().map(|it| self.number(it)).collect()));
            self.routes.insert(key, Route { until: now + ROUTE_LIFE, way });
        }
        let (light, links) = self.routes[&key].way.as_ref()?;
        let is_preferred = self.is_preferred(id);
        let waits = links.iter().map(|&number| self.links[number].queue(is_preferred).wait(now));
        let (total, longest) =
            waits.fold((0.0, 0.0), |(total, longest), wait| (total + wait, wait.max(longest)));
        Some((*light, Duration::from_secs_f64(total), longest * 1e3 > self.setup.scenario.links.queue_ms))
    }

    /// Call [`survey`](Self::survey) for the same route first.
    fn carry(&mut self, id: StreamId, bytes: u64, now: Duration, spread: Duration) {
        self.sent[usize::from(!id.lane.is_live())] += bytes;
        let is_preferred = self.is_preferred(id);
        for &number in self.routes[&route_key(id)].way.iter().flat_map(|(_, links)| links) {
            let link = &mut self.links[number];
            *if id.lane.is_live() { &mut link.carried.live } else { &mut link.carried.bulk } += bytes;
            link.all.add(bytes, now, spread);
            if is_preferred {
                link.preferred.add(bytes, now, spread);
            }
        }
    }

    fn is_preferred(&self, id: StreamId) -> bool {
        self.setup.sky.has_link_priority() && !matches!(id.lane, Lane::Pieces(_))
    }

    fn number(&mut self, link: &statite_sky::Link) -> usize {
        *self.numbers.entry((link.from, link.to)).or_insert_with(|| {
            self.links.push(Link::new(link));
            self.links.len() - 1
        })
    }
}

fn route_key(id: StreamId) -> (HostId, HostId, RouteNumber) {
    (id.from.host, id.to, if let Lane::Pieces(route) = id.lane { route } else { RouteNumber::QUICKEST })
}

struct Link {
    carried: LinkBytes,
    all: Queue,
    preferred: Queue,
}

impl Link {
    fn new(&statite_sky::Link { from, to, bits_per_second, .. }: &statite_sky::Link) -> Self {
        let carried = LinkBytes { from, to, bytes_per_second: bits_per_second / 8, live: 0, bulk: 0 };
        Self {
            carried,
            all: Queue::new(carried.bytes_per_second),
            preferred: Queue::new(carried.bytes_per_second),
        }
    }

    fn queue(&mut self, is_preferred: bool) -> &mut Queue {
        if is_preferred { &mut self.preferred } else { &mut self.all }
    }
}

/// Rates are in bytes per second.
struct Queue {
    outflow: u64,
    /// The bytes in the queue, and when that was so.
    queued: f64,
    at: Duration,
    inflow: u64,
    /// When each part of the inflow ends.
    ends: BinaryHeap<Reverse<(Duration, u64)>>,
}

impl Queue {
    fn new(outflow: u64) -> Self {
        Self { outflow, queued: 0.0, at: Duration::ZERO, inflow: 0, ends: BinaryHeap::new() }
    }

    /// The seconds that a packet would wait now.
    fn wait(&mut self, now: Duration) -> f64 {
        while let Some(&Reverse((end, rate))) = self.ends.peek().filter(|Reverse((end, _))| *end <= now) {
            self.ends.pop();
            self.flow_until(end);
            self.inflow -= rate;
        }
        self.flow_until(now);
        self.queued / self.outflow as f64
    }

    fn flow_until(&mut self, then: Duration) {
        let growth = self.inflow as f64 - self.outflow as f64;
        (self.queued, self.at) = ((self.queued + growth * (then - self.at).as_secs_f64()).max(0.0), then);
    }

    fn add(&mut self, bytes: u64, now: Duration, spread: Duration) {
        self.wait(now);
        if spread.is_zero() {
            self.queued += bytes as f64;
        } else {
            let rate = (bytes as f64 / spread.as_secs_f64()) as u64;
            self.inflow += rate;
            self.ends.push(Reverse((now + spread, rate)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_grows_only_while_more_flows_in_than_the_link_carries() {
        let (mut link, at) = (Queue::new(100), Duration::from_secs);
        link.add(600, at(0), at(10));
        assert_eq!(link.wait(at(2)), 0.0);
        link.add(360, at(2), at(4));
        assert_eq!([4, 6, 10, 20].map(|second| link.wait(at(second))), [1.0, 2.0, 0.4, 0.0]);
    }
}
