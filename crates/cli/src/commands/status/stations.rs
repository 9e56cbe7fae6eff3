//! What `status` says about stations.

use std::net::SocketAddr;
use std::time::SystemTime;

use serde::Serialize;
use statite_admin::{Build, LinkState, Operator, StationInfo};
use statite_cluster::Cluster;
use statite_net::{Certificate, SiteName, StationId};
use statite_protocol::{HeldCounts, StationReadiness};

use crate::commands::cluster::versions::{BuildColumns, EXPIRES_SOON};
use crate::output::list;

const CUT: &str = "cut";
const MISSING: &str = "missing";

pub struct Stations {
    pub rows: Vec<Row>,
    pub sites_without: Vec<SiteName>,
}

#[derive(Serialize)]
pub struct Row {
    #[serde(rename = "station")]
    pub id: StationId,
    pub state: State,
    /// Of the configuration.
    version: Option<u64>,
    #[serde(flatten)]
    build: BuildColumns,
    sessions: Option<u64>,
    expires_soon: bool,
    /// A command has begun to revoke it.
    leaving: bool,
    /// To each of its site's other stations.
    links: Vec<Link>,
    messages: Option<HeldCounts>,
}

#[derive(Serialize)]
struct Link {
    to: StationId,
    state: &'static str,
    /// Where the other is being called in vain.
    address: Option<SocketAddr>,
}

#[derive(PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Up,
    Damaged,
    Refilling,
    CatchingUp,
    Uninitialized,
    Lagging,
    Duplicated,
    Silent,
    /// No host is in range of its site.
    Away,
}

impl Stations {
    pub fn ask(operator: &mut Operator) -> Self {
        let Cluster { file, sky, .. } = operator.cluster().clone();
        let ids: Vec<_> = file.stations().filter(|it| sky.site_named(&it.site).is_some()).collect();
        let (infos, now) =
            (operator.info_of_stations(&ids), operator.cluster().sky_time(std::time::Instant::now()));
        let is_away = |id: StationId| {
            sky.site_named(&id.site).is_some_and(|site| sky.hosts_over(site, now).next().is_none())
        };
        let answering = ids.iter().zip(&infos).filter(|(_, info)| info.is_ok()).map(|(&id, _)| id);
        let leaving = operator.leaving_among(&Vec::from_iter(answering));
        let row = |(id, info): (_, Result<_, _>)| {
            let is_away = info.is_err() && is_away(id);
            Row { leaving: leaving.contains(&id), ..Row::new(id, info.ok(), is_away, operator.time()) }
        };
        let sites = sky.sites().filter_map(|site| sky.stable_name(site));
        Self {
            rows: ids.into_iter().zip(infos).map(row).collect(),
            sites_without: sites.filter(|&site| file.stations_at(site).next().is_none()).collect(),
        }
    }

    pub fn builds(&self) -> impl Iterator<Item = (String, &Build)> {
        self.rows.iter().filter_map(|row| Some((format!("station {}", row.id), row.build.0.as_ref()?)))
    }

    /// A count, and one line for each problem. Each line begins with a line break.
    pub fn summary(&self, version: u64) -> String {
        let answering = self.rows.iter().filter(|row| row.version.is_some()).count();
        let count =
            (!self.rows.is_empty()).then(|| format!("\n{answering} of {} stations answer", self.rows.len()));
        count.unwrap_or_default() + &self.warnings(version)
    }

    pub fn warnings(&self, version: u64) -> String {
        let line = |what: &str, is_one: &dyn Fn(&Row) -> bool| {
            let stations: Vec<_> = self.rows.iter().filter(|row| is_one(row)).map(|row| row.id).collect();
            (!stations.is_empty()).then(|| format!("\n{what}: {}", list(stations)))
        };
        let without = &self.sites_without;
        let lines = [
            line("Start or revoke these silent stations, which recoveries and new sessions need", &|row| row.state == State::Silent),
            line("These stations are lagging, and note nothing until their disks sync", &|row| row.state == State::Lagging),
            line("Stop the second process of each of these stations, which grant no recovery until then", &|row| row.state == State::Duplicated),
            line("These stations started on an empty directory. Stop each, and either mount its disk or run `statite station --init`", &|row| row.state == State::Uninitialized),
            line("These stations note nothing until they have copied their site's others. Start any that is silent, or run `statite cluster revoke station` for it", &|row| row.state == State::CatchingUp),
            line("Keep the others running until sessions have refilled these stations", &|row| row.state == State::Refilling),
            line("Check the disks of these stations, and then delete their .damaged files", &|row| row.state == State::Damaged),
            line("A command has begun to revoke these stations, so no other's revocation can rely on them. Finish it with `statite cluster revoke station`", &|row| row.leaving),
            line("Stations with an earlier version of the configuration", &|row| row.version.is_some_and(|it| it < version)),
            line("Stations with a credential that expires within 30 days", &|row| row.expires_soon),
            self.cut_links(),
            (!without.is_empty()).then(|| {
                format!(
                    "\nRun `statite cluster add-stations` for these sites, which have no station, and so serve \
                     nothing: {}\nAfter an upgrade, `statite cluster add-stations --disks-are-current` also reopens \
                     their sessions",
                    list(without)
                )
            }),
        ];
        lines.into_iter().flatten().collect()
    }

    /// Only those that both ends report. A station that is silent has a line of its own.
    fn cut_links(&self) -> Option<String> {
        let cut = |from: StationId, to: StationId| {
            let row = self.rows.iter().find(|row| row.id == from)?;
            let link = row.links.iter().find(|it| it.to == to && [CUT, MISSING].contains(&it.state))?;
            Some(
                link.address
                    .map_or(format!("{to}, whose address is not known"), |it| format!("{to} at {it}")),
            )
        };
        let pairs = self.rows.iter().flat_map(|row| row.links.iter().map(|link| (row.id, link.to)));
        let describe = |(one, other)| Some(format!("\n  {} and {}", cut(other, one)?, cut(one, other)?));
        let lines: String = pairs.filter(|(one, other)| one < other).filter_map(describe).collect();
        (!lines.is_empty()).then(|| {
            format!(
                "\nThese stations cannot reach each other, so outputs take an extra round trip to the hosts. Let UDP \
                 pass between them, or give each a `--link` address that the other can reach:{lines}"
            )
        })
    }
}

impl Row {
    fn new(id: StationId, info: Option<StationInfo>, is_away: bool, now: SystemTime) -> Self {
        let info = info.as_ref();
        let expires = info.and_then(|it| Certificate::parse(&it.certificate)?.expires);
        Self {
            id,
            state: match info {
                None if is_away => State::Away,
                None => State::Silent,
                Some(info) if info.is_duplicated => State::Duplicated,
                Some(info) if info.is_disk_stalled => State::Lagging,
                Some(info) => match info.readiness {
                    StationReadiness::Uninitialized => State::Uninitialized,
                    StationReadiness::CatchingUp => State::CatchingUp,
                    StationReadiness::Refilling => State::Refilling,
                    StationReadiness::Ready if info.has_kept_damage => State::Damaged,
                    StationReadiness::Ready => State::Up,
                },
            },
            version: info.map(|it| it.stamp.version),
            build: BuildColumns(info.map(|it| it.build.clone())),
            sessions: info.map(|it| it.sessions),
            expires_soon: expires.is_some_and(|end| end - EXPIRES_SOON < now),
            leaving: false,
            messages: info.map(|it| it.messages),
            links: (info.iter().flat_map(|it| &it.links))
                .map(|(&number, &state)| Link::new(StationId { number, ..id }, state))
                .collect(),
        }
    }
}

impl Link {
    fn new(to: StationId, state: LinkState) -> Self {
        let (state, address) = match state {
            LinkState::Up => ("up", None),
            LinkState::Connecting => ("connecting", None),
            LinkState::Cut(None) => (MISSING, None),
            LinkState::Cut(address) => (CUT, address),
        };
        Self { to, state, address }
    }
}
