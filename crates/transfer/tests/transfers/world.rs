//! Transfer managers on real sockets, with an emulated sky between them and apps that are only memory.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use parking_lot::{Condvar, Mutex};
use rand::{RngCore, SeedableRng};
use statite_emulator::{Emulator, Lane};
use statite_membrane::{Image, Lines};
use statite_net::{AddressBook, Authority, ClusterKey, Config, Credential, HostAddress, Plane};
use statite_protocol::{BaseKind, HostId, Index, Position, SessionId, Term, Urgency};
use statite_sky::{Link, Route, Sky, SkyConfig, WrittenPass};
use statite_store::{Disk, Store};
use statite_transfer::{Base, Donor, Error, Fetched, Settings, Transfer, TransferManager};

pub const POSITION: Position = Position { term: Term(2), index: Index(40) };

/// Each world has several hosts with real timeouts. If all tests fill their memories at once, threads wait for longer.
const WORLDS_AT_ONCE: usize = 3;
static WORLDS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

struct Permit;

impl Permit {
    fn take() -> Self {
        let mut running = WORLDS.0.lock();
        WORLDS.1.wait_while(&mut running, |running| *running == WORLDS_AT_ONCE);
        *running += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *WORLDS.0.lock() -= 1;
        WORLDS.1.notify_one();
    }
}

pub struct World {
    pub emulator: Emulator,
    sky: Arc<Sky>,
    authority: Authority,
    credentials: Vec<Credential>,
    _permit: Permit,
}

pub struct Host {
    pub transfer_manager: TransferManager,
    pub store: Store,
    pub apps: Arc<Apps>,
}

pub struct Apps {
    host: HostId,
    sky: Arc<Sky>,
    pub memories: Mutex<BTreeMap<SessionId, Arc<Vec<u8>>>>,
    /// The sessions that have been cut, in order.
    pub cuts: Mutex<Vec<SessionId>>,
    /// An address at which a cut fails to note a change.
    pub blind_spot: Mutex<Option<usize>>,
    pub spare_memory: Mutex<u64>,
}

impl Donor for Apps {
    fn cut(&self, session: SessionId) -> Result<Base, String> {
        let memory = self.memories.lock().get(&session).cloned().ok_or("no such session")?;
        self.cuts.lock().push(session);
        Ok(Base { position: POSITION, ledger: "ledger".into(), image: image(b"header", &memory) })
    }

    fn cut_again(&self, session: SessionId, mut earlier: Image) -> Result<(Base, Lines), String> {
        let base = self.cut(session)?;
        if let Some(address) = *self.blind_spot.lock() {
            earlier.memory_mut()[address] = base.image.memory()[address];
        }
        let lines = Lines::between(earlier.memory(), base.image.memory());
        Ok((base, lines))
    }

    fn size(&self, session: SessionId) -> u64 {
        self.memories.lock().get(&session).map_or(0, |memory| memory.len() as u64)
    }

    fn spare_memory(&self) -> u64 {
        *self.spare_memory.lock()
    }

    fn route(&self, to: HostId) -> Option<Route> {
        self.sky.route(self.host, to, Duration::ZERO)
    }

    fn marked_routes(&self, to: HostId) -> usize {
        self.sky.marked_routes(self.host, to, Duration::ZERO)
    }

    fn parallel_links(&self, to: HostId) -> Vec<Link> {
        self.sky.parallel_links(self.host, to, Duration::ZERO)
    }
}

impl World {
    /// `sky` gives the links. Its hosts are always in reach.
    pub fn new(hosts: u32, sky: SkyConfig, loss: f64) -> Self {
        let _permit = Permit::take();
        let passes =
            (0..hosts).map(|host| WrittenPass { host, set_s: 3600.0, ..Default::default() }).collect();
        let sky = Arc::new(SkyConfig { sites: vec!["farm".into()], passes, ..sky }.build().unwrap());
        let mut settings = statite_emulator::Settings::new(1, Instant::now(), Vec::new());
        settings.laser.loss = loss;
        let key = ClusterKey::generate();
        let credentials = sky.hosts().map(|host| key.host(host)).collect();
        Self {
            emulator: Emulator::start(sky.clone(), settings).unwrap(),
            sky,
            authority: key.authority(),
            credentials,
            _permit,
        }
    }

    pub fn net(&self, number: u32) -> Config {
        let (host, addresses) = (HostId(number), self.emulator.addresses());
        let address = |host| {
            let [live, bulk] = Lane::ALL.map(|lane| addresses.reach(host, lane));
            HostAddress { host, cell: <_>::default(), live, bulk }
        };
        let (bind, book) =
            (addresses.bind_host(host, Lane::Bulk), AddressBook::listing(self.sky.hosts().map(address)));
        Config::new(
            bind,
            Plane::Bulk,
            book,
            self.authority.clone(),
            self.credentials[number as usize].clone(),
        )
    }

    pub fn host(&self, number: u32, disk: impl Disk + 'static, directory: &Path, settings: Settings) -> Host {
        let (host, net) = (HostId(number), self.net(number));
        let (store, _) = Store::open(Arc::new(disk), directory, directory, Default::default(), drop).unwrap();
        let apps = Arc::new(Apps {
            host,
            sky: self.sky.clone(),
            memories: Mutex::default(),
            cuts: Mutex::default(),
            blind_spot: Mutex::default(),
            spare_memory: u64::MAX.into(),
        });
        let transfer_manager = TransferManager::start(
            host,
            net,
            settings,
            store.bases.clone(),
            store.bundles.clone(),
            apps.clone(),
        );
        Host { transfer_manager: transfer_manager.unwrap(), store, apps }
    }
}

impl Host {
    pub fn run(&self, session: SessionId, memory: Arc<Vec<u8>>) {
        self.apps.memories.lock().insert(session, memory);
    }

    pub fn fetch(&self, session: SessionId, donor: u32, within: Duration) -> Fetch {
        self.fetch_as(BaseKind::Cut, session, donor, within)
    }

    pub fn fetch_as(&self, base: BaseKind, session: SessionId, donor: u32, within: Duration) -> Fetch {
        let urgency = Urgency { within, ..Urgency::default() };
        let fetch = statite_protocol::Fetch { session, donor: HostId(donor), base, urgency };
        let (sender, outcome) = crossbeam_channel::bounded(1);
        let done = move |outcome| drop(sender.send((outcome, Instant::now())));
        Fetch { transfer: self.transfer_manager.fetch_base(fetch, done).unwrap(), outcome }
    }
}

pub struct Fetch {
    pub transfer: Transfer,
    pub outcome: Receiver<(Result<Fetched, Error>, Instant)>,
}

impl Fetch {
    /// Waits for the outcome, and says when it came.
    pub fn end(&self) -> (Result<Fetched, Error>, Instant) {
        self.outcome.recv_timeout(Duration::from_secs(60)).expect("the fetch never ended")
    }
}

pub fn session(number: u8) -> SessionId {
    SessionId([number; 16])
}

/// Six tenths random, three tenths repetitive and the rest zero.
pub fn memory(seed: u64, mib: usize) -> Arc<Vec<u8>> {
    let (mut random, mut memory) = (rand::rngs::StdRng::seed_from_u64(seed), vec![0; mib << 20]);
    let tenth = memory.len() / 10;
    random.fill_bytes(&mut memory[..6 * tenth]);
    memory[6 * tenth..9 * tenth].chunks_exact_mut(64).for_each(|record| random.fill_bytes(&mut record[..8]));
    Arc::new(memory)
}

pub fn image(header: &[u8], memory: &[u8]) -> Image {
    let mut image = Image::blank(header.to_vec(), memory.len()).unwrap();
    image.memory_mut().copy_from_slice(memory);
    image
}
