//! Which version of the configuration each host uses, its build, and when its credential expires.

use std::time::{Duration, SystemTime};

use serde::{Serialize, Serializer};
use serde_json::json;
use statite_admin::{Build, HostInfo, Operator, OperatorError};
use statite_cluster::Stamp;
use statite_net::{CellId, Certificate, HostId, ProcessId};

use crate::output::{list, or_dash};

pub const EXPIRES_SOON: Duration = Duration::from_secs(30 * 86_400);

pub struct Versions {
    pub newest: u64,
    pub rows: Vec<Row>,
}

#[derive(Default, Serialize)]
pub struct Row {
    host: u32,
    cell: CellId,
    /// `current`, `behind`, `edited`, `silent` or `faulty`.
    pub configuration: &'static str,
    pub version: Option<u64>,
    #[serde(flatten)]
    pub build: BuildColumns,
    fingerprint: Option<String>,
    expires: Option<String>,
    expires_soon: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

/// A process's build, if it has answered, as the fields `build` and `protocol`.
#[derive(Clone, Default)]
pub struct BuildColumns(pub Option<Build>);

impl BuildColumns {
    fn release(&self) -> Option<String> {
        self.0.as_ref().map(|it| it.release.clone())
    }

    fn protocol(&self) -> Option<String> {
        self.0.as_ref().map(|it| it.protocol.to_string())
    }
}

impl Serialize for BuildColumns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        json!({ "build": self.release(), "protocol": self.protocol() }).serialize(serializer)
    }
}

impl Versions {
    pub fn ask(operator: &mut Operator, hosts: &[ProcessId]) -> Self {
        let (infos, own) = (operator.info_of(hosts), operator.cluster().configuration.stamp);
        let is_ahead = |info: &Result<HostInfo, _>| info.as_ref().is_ok_and(|it| own.may_lack(&it.stamp));
        let ahead = hosts.iter().zip(&infos).filter(|(_, info)| is_ahead(info));
        operator.catch_up_with(&ahead.map(|(&host, _)| host).collect::<Vec<_>>());
        let known = &operator.cluster().configuration;
        let newest = known.as_signed().map_or(known.stamp, |signed| signed.stamp);
        let rows = hosts.iter().zip(infos).map(|(&host, info)| Row::new(host, info, newest));
        Self { newest: newest.version, rows: rows.collect() }
    }

    pub fn table(&self) -> String {
        let line = |row: &Row| {
            let texts =
                [row.build.release(), row.build.protocol(), row.fingerprint.clone(), row.expires.clone()]
                    .map(or_dash);
            format!(
                "{}\t{}\t{}\t{}\n",
                row.process(),
                or_dash(row.version),
                row.configuration,
                texts.join("\t")
            )
        };
        let lines: String = self.rows.iter().map(line).collect();
        format!("HOST\tVERSION\tSTATE\tBUILD\tPROTOCOL\tCREDENTIAL\tEXPIRES\n{lines}")
    }

    /// One line for each problem.
    pub fn summary(&self) -> String {
        let line = |what: &str, is_one: fn(&Row) -> bool| {
            let hosts: Vec<_> = self.rows.iter().filter(|row| is_one(row)).map(Row::process).collect();
            (!hosts.is_empty()).then(|| format!("{what}: {}\n", list(hosts)))
        };
        let lines = [
            line(&format!("Behind version {} of the configuration", self.newest), |row| {
                row.configuration == "behind"
            }),
            line("With a cluster file that was edited and not applied", |row| row.configuration == "edited"),
            line("With a credential that expires within 30 days", |row| row.expires_soon),
        ];
        lines
            .into_iter()
            .flatten()
            .chain(self.rows.iter().filter_map(|row| Some(row.error.clone()? + "\n")))
            .collect()
    }
}

impl Row {
    fn new(process: ProcessId, info: Result<HostInfo, OperatorError>, newest: Stamp) -> Self {
        let row = Self { host: process.host.0, cell: process.cell, ..Self::default() };
        let HostInfo { stamp, build, certificate, time, .. } = match info {
            Ok(info) => info,
            Err(OperatorError::Unreachable(_)) => return Self { configuration: "silent", ..row },
            Err(error) => return Self { configuration: "faulty", error: Some(error.to_string()), ..row },
        };
        let certificate = Certificate::parse(&certificate);
        let expires = certificate.as_ref().and_then(|it| it.expires);
        Self {
            configuration: match stamp {
                _ if stamp == newest => "current",
                Stamp { is_unsigned: true, version, .. } if version >= newest.version => "edited",
                _ => "behind",
            },
            version: Some(stamp.version),
            build: BuildColumns(Some(build)),
            fingerprint: certificate.map(|it| it.fingerprint.to_string()),
            expires: expires.map(|end: SystemTime| humantime::format_rfc3339_seconds(end).to_string()),
            expires_soon: expires.is_some_and(|end| end - EXPIRES_SOON < time),
            ..row
        }
    }

    pub fn process(&self) -> ProcessId {
        HostId(self.host).in_cell(self.cell)
    }
}
