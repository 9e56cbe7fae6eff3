//! Carries bookings between a host's cells, when each cell is on a machine of its own.
//!
//! A real host's processes share one board, and each tells all the others. Between a hundred machines that would cost
//! every live thread a hundred handshakes, and a hundred datagrams at a time. So each process tells its lab, which
//! sends the report to the machines whose process of that host is reporting too.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, wire};
use statite_sky::Booking;

use super::HostProcess;
use crate::fault_injector::wire::Order;
use crate::fleet::Fleet;

/// A process that holds a copy reports twice a second. After this much silence it has no use for bookings.
const LISTENS_FOR: Duration = Duration::from_secs(3);
/// A process's first report goes to every machine, and so does one this often in case that was lost.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(5);
/// What arrives within this time wakes a process once.
const DELIVER_EVERY: Duration = Duration::from_millis(50);
/// So many fit a datagram, and the socket of a process that is frozen.
const MOST_AT_ONCE: usize = 100;

/// `bookings` in a report's `layout`. Each counts the reports of one process to one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BookingCounts {
    pub sent: u64,
    pub received: u64,
    /// Single bookings of other cells that were given to a process.
    pub delivered: u64,
}

pub(crate) struct BookingRelay {
    socket: UdpSocket,
    machines: Vec<SocketAddr>,
    this: usize,
    key: [u8; 32],
    hosts: Mutex<BTreeMap<HostId, Cells>>,
    pub counts: Mutex<BookingCounts>,
}

/// What is known of one host's processes.
#[derive(Default)]
struct Cells {
    /// The one on this machine, and when it last reported.
    own: Option<(Weak<HostProcess>, Instant)>,
    announced: Option<Instant>,
    /// By machine, when each of the others last reported.
    others: BTreeMap<usize, Instant>,
    /// By session, what has not been delivered yet.
    waiting: BTreeMap<u64, Booking>,
    /// Our process has not taken the last delivery. It may be frozen.
    is_behind: bool,
}

impl BookingRelay {
    /// Its thread ends when it is dropped.
    pub fn start(fleet: &Fleet) -> io::Result<Arc<Self>> {
        let (machines, this) = (fleet.place.probes(), fleet.place.this);
        let socket = UdpSocket::bind(fleet.place.listen_at(machines[this]))?;
        socket.set_read_timeout(Some(DELIVER_EVERY / 2))?;
        // The kernel grants as much as it may.
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 8 << 20)?;
        let (key, (hosts, counts)) = (fleet.key_for("bookings"), <_>::default());
        let relay = Arc::new(Self { socket, machines, this, key, hosts, counts });
        let weak = Arc::downgrade(&relay);
        thread::Builder::new().name("bookings".into()).spawn(move || {
            let (mut buffer, mut delivered) = (vec![0; 1 << 16], Instant::now());
            while let Some(relay) = weak.upgrade() {
                if let Ok(length) = relay.socket.recv(&mut buffer) {
                    relay.hear(&buffer[..length]);
                }
                if delivered.elapsed() >= DELIVER_EVERY {
                    delivered = Instant::now();
                    relay.deliver();
                }
            }
        })?;
        Ok(relay)
    }

    /// Passes on the report of one of this machine's processes.
    pub fn tell(&self, process: &Arc<HostProcess>, bookings: &[Booking]) {
        let (host, now) = (process.id.host, Instant::now());
        let mut hosts = self.hosts.lock();
        let cells = hosts.entry(host).or_default();
        (cells.own, cells.is_behind) = (Some((Arc::downgrade(process), now)), false);
        let listeners = cells.listeners(now, self.this, self.machines.len());
        drop(hosts);
        // An empty report still says that the process is listening.
        for part in bookings.chunks(MOST_AT_ONCE).chain(bookings.is_empty().then_some(bookings)) {
            let mut datagram = wire::encode(&(self.this, host, part)).to_vec();
            datagram.extend(blake3::keyed_hash(&self.key, &datagram).as_bytes());
            listeners.iter().for_each(|&machine| _ = self.socket.send_to(&datagram, self.machines[machine]));
            self.counts.lock().sent += listeners.len() as u64;
        }
    }

    pub fn taken_by(&self, host: HostId) {
        self.hosts.lock().entry(host).or_default().is_behind = false;
    }

    fn hear(&self, datagram: &[u8]) -> Option<()> {
        let (sealed, tag) = datagram.split_last_chunk::<32>()?;
        (blake3::keyed_hash(&self.key, sealed) == *tag).then_some(())?;
        let (machine, host, bookings): (usize, HostId, Vec<Booking>) = wire::decode(sealed).ok()?;
        self.counts.lock().received += 1;
        let mut hosts = self.hosts.lock();
        let cells = hosts.entry(host).or_default();
        cells.others.insert(machine, Instant::now());
        cells.waiting.extend(bookings.into_iter().map(|booking| (booking.session, booking)));
        Some(())
    }

    fn deliver(&self) {
        let due: Vec<_> = self.hosts.lock().values_mut().filter_map(Cells::take_delivery).collect();
        for (process, bookings) in due {
            self.counts.lock().delivered += bookings.len() as u64;
            process.order(&Order::Bookings(bookings));
        }
    }
}

impl Cells {
    /// The machines that our process's report goes to.
    fn listeners(&mut self, now: Instant, this: usize, machines: usize) -> Vec<usize> {
        self.others.retain(|_, heard| now < *heard + LISTENS_FOR);
        if self.announced.is_some_and(|at| now < at + ANNOUNCE_EVERY) {
            return self.others.keys().copied().collect();
        }
        self.announced = Some(now);
        (0..machines).filter(|&machine| machine != this).collect()
    }

    fn take_delivery(&mut self) -> Option<(Arc<HostProcess>, Vec<Booking>)> {
        let Some((process, _)) = self.own.as_ref().filter(|(_, at)| at.elapsed() < LISTENS_FOR) else {
            (self.waiting, self.announced) = Default::default();
            return None;
        };
        let process = process.upgrade().filter(|_| !self.is_behind && !self.waiting.is_empty())?;
        self.is_behind = true;
        let bookings = std::iter::from_fn(|| Some(self.waiting.pop_first()?.1)).take(MOST_AT_ONCE);
        Some((process, bookings.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_goes_to_all_at_first_and_then_only_to_those_who_report_on_the_same_host() {
        let (mut cells, start) = (Cells::default(), Instant::now());
        assert_eq!(cells.listeners(start, 1, 4), [0, 2, 3]);
        cells.others.insert(3, start);
        assert_eq!(cells.listeners(start + LISTENS_FOR / 2, 1, 4), [3]);
        assert!(cells.listeners(start + LISTENS_FOR, 1, 4).is_empty());
        assert_eq!(cells.listeners(start + ANNOUNCE_EVERY, 1, 4), [0, 2, 3]);
    }
}
