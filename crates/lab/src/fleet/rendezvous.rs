//! How the machines find each other, and agree on keys, layout and the start of the sky's schedule.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, ToSocketAddrs};
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use statite_client::ClusterKey;
use xxhash_rust::xxh3::xxh3_64;

use super::acceptor::{Accepted, Acceptor};
use super::connection::{Connection, Message};
use super::secure::{Secret, Side};
use super::{Layout, Missed};
use crate::clock::Clock;
use crate::error::{Doing, Error};
use crate::scenario::{FleetLayout, Scenario};

/// How far apart the machines may be started.
const TIMEOUT: Duration = Duration::from_secs(180);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_EVERY: Duration = Duration::from_millis(100);
pub(super) const DISAGREES: &str = "it has another scenario or list of machines, or two have that number; \
    run the same command on each, with its own --machine";

/// The machines that share a run, and which of them this is.
#[derive(Clone, Debug)]
pub struct Place {
    /// Each uses this port and the next two.
    pub(crate) machines: Vec<SocketAddr>,
    pub(crate) this: usize,
    secret: Secret,
}

impl Place {
    pub const DEFAULT_PORT: u16 = 7420;

    /// Each name is `HOST` or `HOST:PORT`.
    pub fn new(names: &[String], this: usize, secret: Secret) -> Result<Self, Error> {
        let resolve = |name: &String| {
            let full =
                if name.contains(':') { name.clone() } else { format!("{name}:{}", Self::DEFAULT_PORT) };
            let doing = format!("find machine {name}");
            let usable = |address: &SocketAddr| address.is_ipv4() && address.port() < u16::MAX - 1;
            let address = full.to_socket_addrs().doing(&doing)?.find(usable);
            address.ok_or_else(|| Error::failed(doing, "it needs an IPv4 address and a port below 65534"))
        };
        let count = names.len();
        if count < 2 || this >= count {
            let problem =
                format!("this is machine {this} of {count}; list at least two, and count from zero");
            return Err(Error::failed("share the run", problem));
        }
        Ok(Self { machines: names.iter().map(resolve).collect::<Result<_, _>>()?, this, secret })
    }

    pub(crate) fn alone() -> Self {
        Self { machines: vec![(Ipv4Addr::LOCALHOST, 0).into()], this: 0, secret: Secret::random() }
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.machines.len() == 1
    }

    /// The number of ground machines. Fails if the scenario cannot run on these machines.
    pub(crate) fn ground(&self, scenario: &Scenario) -> Result<usize, Error> {
        let machines = self.machines.len();
        let ground = scenario.fleet.ground_among(machines);
        let mut named = scenario.fleet.outages.iter().filter_map(|outage| outage.machine);
        let problem = if self.is_alone() {
            if scenario.fleet.outages.is_empty() {
                return Ok(1);
            }
            "it declares outages of machines; give --machines, or `--set fleet.outages=[]`".into()
        } else if scenario.fleet.layout == FleetLayout::Spread && ground >= machines {
            format!(
                "{ground} of {machines} machines would be ground machines, leaving none for hosts; lower `fleet.ground_machines`"
            )
        } else if let Some(machine) = named.find(|machine| !(ground..machines).contains(machine)) {
            format!("an outage names machine {machine}; those with hosts are {ground} to {}", machines - 1)
        } else if scenario.faults.iter().any(|fault| fault.phase.is_some()) {
            "a fault with a `phase` needs all hosts on one machine; give it a time only".into()
        } else {
            return Ok(ground);
        };
        Err(Error::failed("run this scenario here", problem))
    }

    /// Where hosts reach this machine's sink. A single machine uses any free port.
    pub(crate) fn sink(&self) -> SocketAddr {
        let own = self.machines[self.this];
        SocketAddr::new(own.ip(), if self.is_alone() { 0 } else { own.port() + 1 })
    }

    /// Where each machine listens for the bare path, or with a cell of its own for the other cells' bookings.
    pub(crate) fn probes(&self) -> Vec<SocketAddr> {
        self.machines.iter().map(|machine| SocketAddr::new(machine.ip(), machine.port() + 2)).collect()
    }

    /// The address to bind: every interface, unless all the machines are on loopback.
    pub(crate) fn listen_at(&self, address: SocketAddr) -> SocketAddr {
        let all_here = self.machines.iter().all(|machine| machine.ip().is_loopback());
        if all_here { address } else { (Ipv4Addr::UNSPECIFIED, address.port()).into() }
    }

    fn fingerprint(&self, scenario: &Scenario) -> u64 {
        // Machines may differ in how they use their own disks and cores.
        let scenario = Scenario { lab: <_>::default(), ..scenario.clone() };
        xxh3_64(&serde_json::to_vec(&(scenario, self.machines.len())).unwrap_or_default())
    }
}

/// What the machines have agreed on, and the connections between them.
pub(crate) struct Rendezvous {
    pub place: Place,
    pub key: ClusterKey,
    pub layout: Layout,
    /// Differs from the first machine's clock by the delay of one message.
    pub clock: Clock,
    /// By the machine at the other end.
    pub(super) connections: BTreeMap<usize, Connection>,
    /// On the first machine of several.
    pub(super) acceptor: Option<Acceptor>,
    /// If this lab has rejoined a run that is under way.
    pub missed: Option<Missed>,
}

impl Rendezvous {
    /// Run by the first machine: waits for all the others to connect.
    pub fn lead(
        place: Place,
        scenario: &Scenario,
        layout: Layout,
        epoch_in: Duration,
    ) -> Result<Self, Error> {
        let address = place.listen_at(place.machines[0]);
        let acceptor = (!place.is_alone())
            .then(|| Acceptor::listen(address, place.secret.clone(), place.fingerprint(scenario)));
        let acceptor = acceptor.transpose().doing(format_args!("listen for machines on {address}"))?;
        let connections = acceptor.as_ref().map(|acceptor| Self::gather(1..place.machines.len(), acceptor));
        let mut connections = connections.transpose()?.unwrap_or_default();
        let (key, clock) = (ClusterKey::generate(), Clock::starting_in(epoch_in));
        for (machine, connection) in &mut connections {
            connection
                .send(&Message::welcome(&key, &layout, clock, None))
                .doing(format_args!("welcome machine {machine}"))?;
        }
        Ok(Self { place, key, layout, clock, connections, acceptor, missed: None })
    }

    fn gather(others: Range<usize>, acceptor: &Acceptor) -> Result<BTreeMap<usize, Connection>, Error> {
        let (mut connections, deadline) = (BTreeMap::new(), Instant::now() + TIMEOUT);
        while connections.len() < others.len() {
            if Instant::now() > deadline {
                let missing: Vec<_> = others.filter(|machine| !connections.contains_key(machine)).collect();
                return Err(Error::failed(
                    "start the fleet",
                    format!("machines {missing:?} never connected; start the same command on them"),
                ));
            }
            let Some(Accepted { connection, machine, agrees }) = acceptor.next() else { continue };
            if !agrees || !others.contains(&machine) || connections.insert(machine, connection).is_some() {
                return Err(Error::failed(format_args!("admit machine {machine}"), DISAGREES));
            }
        }
        Ok(connections)
    }

    /// Run by every other machine: connects to the first.
    pub fn join(place: Place, scenario: &Scenario) -> Result<Self, Error> {
        let doing = format!("join the first machine, at {}", place.machines[0]);
        let mut connection = connect(place.machines[0], &place.secret, &doing)?;
        connection
            .send(&Message::Hello { machine: place.this, fingerprint: place.fingerprint(scenario) })
            .doing(&doing)?;
        match connection.receive(TIMEOUT).doing(&doing)? {
            Message::Welcome { key, layout, epoch_in, epoch_ago, missed } => {
                let clock = Clock::starting_in(epoch_in).earlier_by(epoch_ago);
                Ok(Self {
                    place,
                    key,
                    layout,
                    clock,
                    connections: [(0, connection)].into(),
                    acceptor: None,
                    missed,
                })
            }
            Message::Refused { why } => Err(Error::failed(doing, why)),
            _ => Err(Error::failed(doing, "it is not a lab of this version")),
        }
    }
}

/// Connects, and retries while nobody listens. Also retries after a reset: an earlier run's lab may still hold the
/// port, and resets pending connections when it exits.
fn connect(first: SocketAddr, secret: &Secret, doing: &str) -> Result<Connection, Error> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let is_early = Instant::now() < deadline;
        let connected = TcpStream::connect_timeout(&first, CONNECT_TIMEOUT);
        match connected.map(|stream| Connection::open(stream, secret, Side::Initiator, TIMEOUT)) {
            Ok(Ok(connection)) => return Ok(connection),
            Ok(Err(error)) if is_early && error.kind() == ErrorKind::ConnectionReset => {}
            Ok(Err(error)) => {
                let problem = format!("it has another secret, or is not a lab of this version ({error})");
                return Err(Error::failed(doing, problem));
            }
            Err(_) if is_early => {}
            Err(error) => return Err(error).doing(doing),
        }
        thread::sleep(CONNECT_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_call_that_an_ending_lab_resets_is_made_again() {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").unwrap(), Secret::random());
        let (first, theirs) = (listener.local_addr().unwrap(), secret.clone());
        let answering = thread::spawn(move || {
            // Closing a connection with unread data resets it.
            listener.accept().unwrap().0.peek(&mut [0]).unwrap();
            Connection::open(listener.accept().unwrap().0, &theirs, Side::Responder, TIMEOUT).unwrap()
        });
        assert!(connect(first, &secret, "call").is_ok());
        answering.join().unwrap();
    }
}
