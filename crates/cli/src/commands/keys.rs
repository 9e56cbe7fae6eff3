//! `statite keys`: a cluster's key, its cluster file, and credentials for hosts, stations and operators.

use std::collections::BTreeSet;
use std::fs;
use std::net::{AddrParseError, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::str::FromStr;
use std::time::SystemTime;

use miette::{Context, IntoDiagnostic, Result, ensure, miette};
use statite_client::ClusterKey;
use statite_cluster::{ClusterFile, Signed, write_secret};
use statite_net::{AddressBook, CellId, HostAddress, HostId, Identity, ProcessId};
use statite_sky::{FarHandovers, SiteName, SkyConfig, StationId, Train, WrittenPass};

use crate::cluster_files::{
    CLUSTER_FILE, CREDENTIAL_FILE, KEY_FILE, read_credential, read_key, warn_if_stale, warn_of,
};
use crate::lifetime::Lifetime;
use crate::new_stations::{self, MOST_STATIONS, STATIONS_PER_SITE};

/// Make a cluster's key and cluster file, and credentials for its hosts, stations and operators
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite keys new fleet --hosts 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400,10.0.0.4:7400
  statite keys new fleet --cells 2 --hosts 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400+10.0.1.3:7400
  statite keys host 4 --key fleet/cluster.key --out host-4.credential
  statite keys station farm/3 --key fleet/cluster.key --out station-farm-3.credential
  statite keys operator --key fleet/cluster.key --out alice.credential
  statite keys api --key fleet/cluster.key --out api.credential
  statite keys renew --key fleet/cluster.key fleet/*.credential

Clients get theirs from `statite token`.")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The time after which the credentials expire, or `never`
    #[arg(long, global = true, default_value = "365d", value_name = "TIME")]
    expires: Lifetime,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Fill a directory with cluster.key, cluster.toml, and credentials for an operator, each host and each station
    New {
        directory: PathBuf,
        /// The UDP address of host 0, host 1 and so on. Each also uses the next port, for bases.
        /// A host whose cells are on several machines has an address for each, joined by +
        #[arg(long, required = true, value_delimiter = ',', value_name = "IP:PORT,...")]
        hosts: Vec<HostAddresses>,
        /// How many processes each host has. A process without its own address takes the two ports after the previous
        /// process's [default: as many as any host has addresses]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
        cells: Option<u16>,
        /// A TOML file with a [sky] table, such as a scenario [default: the hosts take turns over one site, "farm"]
        #[arg(long, value_name = "FILE")]
        sky: Option<PathBuf>,
        /// How many stations each site has. A site with none serves nothing
        #[arg(long, default_value_t = STATIONS_PER_SITE, value_name = "N", value_parser = clap::value_parser!(u8).range(..=MOST_STATIONS))]
        stations: u8,
    },
    /// Issue a credential for a host
    Host {
        /// The host's number, such as 4, or with a cell other than 0, such as 4.2
        number: ProcessId,
        #[command(flatten)]
        issue: Issue,
    },
    /// Issue a credential for an operator
    Operator(Issue),
    /// Issue a credential for `statite api`. It can only create, read and close sessions, and let clients in or bar them
    Api(Issue),
    /// Issue a credential for a station
    Station {
        /// Its site and number, such as farm/3
        station: StationId,
        #[command(flatten)]
        issue: Issue,
    },
    /// Issue a credential for a site's forwarder
    Forwarder {
        site: SiteName,
        /// The cell whose hosts it serves
        #[arg(long, default_value_t = 0, value_name = "N")]
        cell: u16,
        #[command(flatten)]
        issue: Issue,
    },
    /// Renew credentials in place. A host reloads its credential on SIGHUP, without a pause
    Renew {
        #[arg(required = true, value_name = "CREDENTIAL")]
        files: Vec<PathBuf>,
        /// The cluster's key
        #[arg(long, env = "STATITE_KEY", default_value = KEY_FILE, value_name = "FILE")]
        key: PathBuf,
    },
}

#[derive(clap::Args)]
struct Issue {
    /// The cluster's key
    #[arg(long, env = "STATITE_KEY", default_value = KEY_FILE, value_name = "FILE")]
    key: PathBuf,
    /// Where to write the credential
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// The addresses of one host's processes, from cell 0 on.
#[derive(Clone)]
struct HostAddresses(Vec<SocketAddr>);

impl FromStr for HostAddresses {
    type Err = AddrParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split('+').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let expires = args.expires.end(SystemTime::now());
    match args.action {
        Action::New { directory, hosts, cells, sky, stations } => {
            new(&directory, &hosts, cells, sky.as_deref(), stations, expires)?
        }
        Action::Host { number, issue } => issue.write(Identity::Host(number), expires)?,
        Action::Station { station, issue } => issue.write(Identity::Station(station), expires)?,
        Action::Operator(issue) => issue.write(Identity::Operator, expires)?,
        Action::Api(issue) => issue.write(Identity::Api, expires)?,
        Action::Forwarder { site, cell, issue } => {
            issue.write(Identity::Forwarder { site, cell: CellId(cell) }, expires)?
        }
        Action::Renew { files, key } => {
            let key = read_key(&key)?;
            let old = files.iter().map(|path| read_credential(path)).collect::<Result<Vec<_>>>()?;
            for (path, old) in files.iter().zip(old) {
                write_secret(path, &key.renew(&old, expires)).into_diagnostic()?;
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Issue {
    fn write(&self, identity: Identity, expires: Option<SystemTime>) -> Result<()> {
        write_secret(&self.out, &read_key(&self.key)?.issue(identity, expires)).into_diagnostic()
    }
}

fn new(
    directory: &Path,
    hosts: &[HostAddresses],
    cells: Option<u16>,
    sky: Option<&Path>,
    stations: u8,
    expires: Option<SystemTime>,
) -> Result<()> {
    let key_path = directory.join(KEY_FILE);
    ensure!(!key_path.exists(), "{} exists, and a new key would lock everybody out", key_path.display());
    ensure_no_cluster_in(directory)?;
    ensure!(hosts.len() >= 3, "a session needs three hosts, and --hosts names {}", hosts.len());
    let book = address_book(hosts, cells)?;
    let (mut sky, chooses_far_handovers) =
        sky.map_or_else(|| Ok((taking_turns(hosts.len() as u32), false)), read_sky)?;
    if stations > 0 && !chooses_far_handovers {
        sky.far_handovers = FarHandovers::Forwarded;
    }
    sky.pin().into_diagnostic().context("the sky is wrong")?;
    let epoch = choose_epoch(&mut sky)?;
    let built = sky.build().inspect(warn_of).inspect(warn_if_stale).into_diagnostic()?;
    let in_sky = built.host_count() as usize;
    ensure!(in_sky == hosts.len(), "the sky has {in_sky} hosts, and --hosts names {}", hosts.len());

    let key = ClusterKey::generate();
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .into_diagnostic()
        .with_context(|| format!("cannot make {}", directory.display()))?;
    write_secret(&key_path, &key).into_diagnostic()?;
    write_secret(&directory.join(CREDENTIAL_FILE), &key.issue(Identity::Operator, expires))
        .into_diagnostic()?;
    for host in book.processes() {
        write_secret(
            &directory.join(format!("host-{}.credential", host.number())),
            &key.issue(Identity::Host(host), expires),
        )
        .into_diagnostic()?;
    }
    let mut file = ClusterFile { version: 1, ..ClusterFile::new(key.authority(), epoch, book, sky) };
    let sites = built.sites().filter_map(|site| built.stable_name(site));
    for station in new_stations::missing(&file, sites, stations)? {
        new_stations::issue(station, &key, &file.trust(), expires, directory)?;
        file.book.stations.insert(station);
    }
    Signed::new(&file, &key).save(&directory.join(CLUSTER_FILE), &file).into_diagnostic()?;
    println!(
        "Wrote to {}:
  cluster.toml               for every host, station, terminal and operator; it holds no secret
  host-N.credential          for host N alone; its process in cell C has host-N.C.credential
  station-SITE-N.credential  for that station alone; start each with `statite station`
  operator.credential        for operators
  cluster.key                signs credentials, tokens and changes; keep it off the hosts",
        directory.display()
    );
    Ok(())
}

/// Its key may be kept elsewhere.
fn ensure_no_cluster_in(directory: &Path) -> Result<()> {
    for path in fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()) {
        ensure!(
            !path.ends_with(CLUSTER_FILE) && path.extension().is_none_or(|it| it != "credential"),
            "{} exists, and may belong to another cluster; name a new directory",
            path.display()
        );
    }
    Ok(())
}

fn choose_epoch(sky: &mut SkyConfig) -> Result<SystemTime> {
    let now = SystemTime::now();
    let real = sky.align_with_real_time(now).into_diagnostic()?;
    if real.is_none() && sky.elements.is_some() {
        eprintln!("warning: with a speedup, the hosts are not where the real satellites are");
    }
    Ok(real.unwrap_or(now))
}

fn address_book(hosts: &[HostAddresses], cells: Option<u16>) -> Result<AddressBook> {
    let most = hosts.iter().map(|given| given.0.len()).max().unwrap_or(1);
    let cells = cells.unwrap_or(most as u16);
    ensure!(most <= cells.into(), "a host has {most} addresses, and --cells is {cells}");
    let next_port = |address: SocketAddr| {
        let port = address.port().checked_add(1).ok_or_else(|| miette!("{address} has no next port"));
        port.map(|port| SocketAddr::new(address.ip(), port))
    };
    let mut entries = Vec::<HostAddress>::new();
    for (host, HostAddresses(given)) in (0..).map(HostId).zip(hosts) {
        for cell in CellId::all(cells) {
            let live = match given.get(usize::from(cell.0)) {
                Some(&live) => live,
                None => next_port(entries[entries.len() - 1].bulk)?,
            };
            entries.push(HostAddress { host, cell, live, bulk: next_port(live)? });
        }
    }
    let book = AddressBook::listing(entries);
    book.duplicate(&BTreeSet::new()).map_or(Ok(book), |mistake| Err(miette!(mistake)))
}

/// Two hosts are always in range, so that a source has a standby.
fn taking_turns(hosts: u32) -> SkyConfig {
    let farm = SkyConfig { sites: vec!["farm".into()], ..SkyConfig::default() };
    if hosts > 3 {
        return SkyConfig { train: Some(Train { hosts, ..Train::default() }), ..farm };
    }
    // A train needs four hosts to keep two in range, because its windows vary. These three are each away for 90 s in
    // 360.
    let pass = |host| {
        let set_s = 120.0 * f64::from(host + 1);
        WrittenPass { host, rise_s: set_s - 270.0, set_s, ..WrittenPass::default() }
    };
    SkyConfig { passes: (0..hosts).map(pass).collect(), period_s: Some(360.0), ..farm }
}

/// Also returns whether the file sets `far_handovers`.
fn read_sky(path: &Path) -> Result<(SkyConfig, bool)> {
    #[derive(serde::Deserialize)]
    struct WithSky<T> {
        sky: T,
    }
    let read = || {
        let text = statite_sky::input::read_text(path).map_err(miette::Report::msg)?;
        let mut sky = toml::from_str::<WithSky<SkyConfig>>(&text).into_diagnostic()?.sky;
        let keys = toml::from_str::<WithSky<toml::Table>>(&text).into_diagnostic()?.sky;
        sky.embed_files(path.parent().unwrap_or(path)).into_diagnostic()?;
        Ok((sky, keys.contains_key("far_handovers")))
    };
    read().map_err(|error: miette::Report| {
        error.context(format!("cannot take the sky from {}", path.display()))
    })
}
