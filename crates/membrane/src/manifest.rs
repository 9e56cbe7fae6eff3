//! The manifest: what an app may do and how much it may use. Nothing is granted by default.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    time::Duration,
};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use statite_protocol::{MOST_WORKERS, Policy};
use url::{SyntaxViolation, Url};

use crate::WorkerLimits;

const MOST_SERVICES: usize = 8;

/// An app's `statite.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The app's name, as operators see it.
    pub name: String,
    /// The WebAssembly module, relative to the manifest.
    pub module: PathBuf,
    /// The shell command that builds the module, run beside the manifest by the author's tools. Hosts never run it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build: Option<String>,
    /// How the module is run if it is a WASI command, which has a `main` instead of handlers.
    #[serde(default, skip_serializing_if = "Command::is_default")]
    pub command: Command,
    /// What the app may do. The default is nothing.
    #[serde(default)]
    pub capabilities: Capabilities,
    /// How much the app may use.
    #[serde(default)]
    pub limits: Limits,
    /// The workers that run the app's jobs, by name. There may be up to 8.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub workers: BTreeMap<String, WorkerLimits>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Command {
    /// The arguments that follow the app's name.
    pub args: Vec<String>,
    /// Where standard error goes.
    pub stderr: Stderr,
    /// Environment variables.
    pub env: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Stderr {
    /// To the source's log.
    #[default]
    Log,
    /// To clients, mixed with standard output.
    Output,
}

impl Command {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

// Each grant gives an app one kind of host call, so there is no gain to measure. All are off so that an app can
// do only what its manifest shows. Turn on those that the module imports, which `statite check` names. See
// journal/javascript.md, and journal/same-everywhere.md for what the clock costs an idle session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Capabilities {
    /// Read the session's monotonic clock, which never goes back, even across hosts.
    pub clock: bool,
    /// Read the source's wall clock, which may jump when the session moves.
    pub wall_clock: bool,
    /// Draw cryptographically secure random bytes.
    pub random: bool,
    /// Set and cancel timers.
    pub timers: bool,
    /// Send outputs to clients.
    pub output: bool,
    /// Write to the source's log.
    pub log: bool,
    /// Read a value that is local to the source, and so differs from host to host.
    pub probe: bool,
    /// A directory, relative to the manifest, whose files are bundled for the app to read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assets: Option<PathBuf>,
    /// The one HTTP or HTTPS service that the app's effects reach, such as `http://10.0.0.7:8080/orders`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub service: Option<String>,
    /// The services that the app calls, by their names in the cluster file. There may be up to 8.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub services: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The size, in MiB, beyond which `memory.grow` fails.
    #[schemars(range(min = 1, max = 4096))]
    pub memory_mib: u32,
    /// How long one turn may run before it has failed, such as `"250ms"`.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub turn_time: Duration,
    /// How long the first turn, which also initialises the module, may run.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub start_time: Duration,
    /// This many failed inputs within a minute suspend the session. Until then each is skipped, and its client told.
    /// With 1, the first suspends it.
    #[schemars(range(min = 1, max = 16))]
    pub suspend_after_failures: u32,
    /// How long a client may be away before its outputs are dropped, and it has to join afresh. Outages are not counted.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub client_expiry: Duration,
    /// How long the app has to finish its calls once it is told that its session is closing. The default is `"30s"`.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub closing_time: Option<Duration>,
}

impl Default for Limits {
    fn default() -> Self {
        let Policy { suspend_after_failures, client_expiry } = Policy::default();
        Self {
            memory_mib: 64,
            turn_time: Duration::from_secs(1),
            start_time: Duration::from_secs(10),
            suspend_after_failures,
            client_expiry,
            closing_time: None,
        }
    }
}

impl Limits {
    const LONGEST_TURN: Duration = Duration::from_secs(300);

    pub fn closing_time(&self) -> Duration {
        self.closing_time.unwrap_or(Duration::from_secs(30))
    }

    pub fn memory_bytes(&self) -> u64 {
        u64::from(self.memory_mib) << 20
    }
}

/// One thing that a manifest can grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Capability {
    Clock,
    WallClock,
    Random,
    Timers,
    Output,
    Log,
    Probe,
    Assets,
    Service,
    Services,
}

impl Capability {
    /// The line of `[capabilities]` that grants it.
    pub fn grant(self) -> String {
        match self {
            Self::Assets => "assets = \"DIRECTORY\"".into(),
            Self::Service => "service = \"http://HOST:PORT\"".into(),
            Self::Services => "services = [\"NAME\"]".into(),
            flag => format!("{flag} = true"),
        }
    }
}

impl fmt::Display for Capability {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Clock => "clock",
            Self::WallClock => "wall_clock",
            Self::Random => "random",
            Self::Timers => "timers",
            Self::Output => "output",
            Self::Log => "log",
            Self::Probe => "probe",
            Self::Assets => "assets",
            Self::Service => "service",
            Self::Services => "services",
        })
    }
}

impl Capabilities {
    pub fn granted(&self) -> impl Iterator<Item = Capability> {
        use Capability::*;
        [Clock, WallClock, Random, Timers, Output, Log, Probe, Assets, Service, Services]
            .into_iter()
            .filter(|&it| self.grants(it))
    }

    pub fn grants(&self, capability: Capability) -> bool {
        match capability {
            Capability::Clock => self.clock,
            Capability::WallClock => self.wall_clock,
            Capability::Random => self.random,
            Capability::Timers => self.timers,
            Capability::Output => self.output,
            Capability::Log => self.log,
            Capability::Probe => self.probe,
            Capability::Assets => self.assets.is_some(),
            Capability::Service => self.service.is_some(),
            Capability::Services => !self.services.is_empty(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error("{0}")]
    Syntax(#[from] toml::de::Error),
    #[error("`{key}` is {value}, but must be {expected}")]
    Value { key: &'static str, value: String, expected: &'static str },
}

impl Manifest {
    /// Whether an app could be called so.
    pub fn is_name(name: &str) -> bool {
        (1..=64).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    }

    /// The name under which tools look for a manifest in a project's directory.
    pub const FILE_NAME: &str = "statite.toml";

    pub fn parse(text: &str) -> Result<Self, ManifestError> {
        let manifest = Self::parse_stored(text)?;
        match &manifest.capabilities.service {
            Some(address) if !is_service_url(address) => Err(ManifestError::Value {
                key: "capabilities.service",
                value: format!("{address:?}"),
                expected: "a valid URL, with a port from 1 to 65535 if it has one",
            }),
            _ => Ok(manifest),
        }
    }

    /// A session's bundle must open even if its service's address is no URL. Hosts never call such an address.
    pub(crate) fn parse_stored(text: &str) -> Result<Self, ManifestError> {
        let manifest: Self = toml::from_str(text)?;
        manifest.validate()?;
        Ok(manifest)
    }

    pub fn json_schema() -> schemars::Schema {
        schemars::schema_for!(Self)
    }

    pub(crate) fn validate(&self) -> Result<(), ManifestError> {
        fn require(
            holds: bool,
            key: &'static str,
            value: impl fmt::Debug,
            expected: &'static str,
        ) -> Result<(), ManifestError> {
            if holds {
                Ok(())
            } else {
                Err(ManifestError::Value { key, value: format!("{value:?}"), expected })
            }
        }

        let Self { name, limits, workers, .. } = self;
        let require_name =
            |key, name: &str| require(Self::is_name(name), key, name, "1 to 64 letters, digits, `-` or `_`");
        let require_memory = |key, mib: u32| require((1..=4096).contains(&mib), key, mib, "from 1 to 4096");
        let require_time = |key, time: Duration| {
            require(!time.is_zero() && time <= Limits::LONGEST_TURN, key, time, "above zero and at most 300s")
        };
        require_name("name", name)?;
        require_memory("limits.memory_mib", limits.memory_mib)?;
        require_time("limits.turn_time", limits.turn_time)?;
        require_time("limits.start_time", limits.start_time)?;
        require_time("limits.closing_time", limits.closing_time())?;
        let services = &self.capabilities.services;
        require(services.len() <= MOST_SERVICES, "capabilities.services", services, "at most 8 in number")?;
        services.iter().try_for_each(|name| require_name("capabilities.services", name))?;
        require(workers.len() <= MOST_WORKERS, "workers", workers.keys(), "at most 8 in number")?;
        for (name, &WorkerLimits { memory_mib, job_time, start_time, unanswered_jobs: jobs }) in workers {
            require_name("workers.NAME", name)?;
            require_memory("workers.NAME.memory_mib", memory_mib)?;
            require_time("workers.NAME.job_time", job_time)?;
            require_time("workers.NAME.start_time", start_time)?;
            require((1..=256).contains(&jobs), "workers.NAME.unanswered_jobs", jobs, "from 1 to 256")?;
        }
        let failures = limits.suspend_after_failures;
        require((1..=16).contains(&failures), "limits.suspend_after_failures", failures, "from 1 to 16")?;
        let Capabilities { clock, timers, .. } = self.capabilities;
        require(clock || !timers, "capabilities.clock", clock, "true, because timers are set by the clock")?;
        if let Some(service) = &self.capabilities.service {
            let expected = "an address such as `http://host:port/prefix`, with no query and no final `/`";
            require(is_service_address(service), "capabilities.service", service, expected)?;
        }
        Ok(())
    }
}

/// An effect's path is appended to the address, so the address must end where a path can begin.
fn is_service_address(address: &str) -> bool {
    let Some(rest) = address.strip_prefix("http://").or(address.strip_prefix("https://")) else {
        return false;
    };
    let plain = rest.bytes().all(|byte| byte.is_ascii_graphic() && !b"?#@\\".contains(&byte));
    plain && !rest.is_empty() && !rest.starts_with('/') && !rest.ends_with('/')
}

/// The HTTP client sends a path as it is written, so that may have any character that the client accepts.
fn is_service_url(address: &str) -> bool {
    let is_allowed = |violation| violation == SyntaxViolation::NonUrlCodePoint;
    has_valid_origin(address)
        && has_plain_host(address)
        && !origin(address).ends_with(':')
        && !address.contains(['<', '>', '`'])
        && is_url(address, is_allowed)
}

/// A URL's host may have characters that no name server knows, as a variable that was never filled in does.
fn has_plain_host(address: &str) -> bool {
    let is_plain = |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
    Url::parse(address).is_ok_and(|url| url.domain().is_none_or(is_plain))
}

/// Whether calls reach the host and port that the address names. The HTTP client is lax: it takes a port that it cannot
/// read for the scheme's default.
pub fn has_valid_origin(address: &str) -> bool {
    is_url(origin(address), |_| false)
}

fn origin(address: &str) -> &str {
    address.match_indices('/').nth(2).map_or(address, |(at, _)| &address[..at])
}

fn is_url(text: &str, is_allowed: impl Fn(SyntaxViolation) -> bool) -> bool {
    let is_exact = Cell::new(true);
    let note = |violation| is_exact.set(is_exact.get() && is_allowed(violation));
    let url = Url::options().syntax_violation_callback(Some(&note)).parse(text);
    url.is_ok_and(|url| url.port() != Some(0)) && is_exact.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(rest: &str) -> Result<Manifest, ManifestError> {
        Manifest::parse(&format!("name = 'app'\nmodule = 'app.wasm'\n{rest}"))
    }

    #[test]
    fn nothing_is_granted_by_default() {
        use Capability::*;
        let granted = parse("").unwrap().capabilities;
        for capability in [Clock, WallClock, Random, Timers, Output, Log, Probe, Assets, Service, Services] {
            assert!(!granted.grants(capability), "{capability}");
        }
    }

    #[test]
    fn a_service_must_be_a_valid_url_unless_it_is_already_stored() {
        let text = |rest| format!("name = 'a'\nmodule = 'a'\n[capabilities]\nservice = 'http://{rest}'");
        let ports = ["h:80800", "h:8080x", "h:", "h:0", "h:-1", "h:+80", "h:80:80", "h:/a"];
        let variables = ["${HOST}/x", "$HOST", "{{host}}:80", "$(host)", "*.example"];
        for bad in ports.into_iter().chain(variables).chain([
            ":80",
            "[::1",
            "[::1]80",
            "::1",
            "10.0.0.256",
            "h/<a>",
            "h/%zz",
        ]) {
            assert!(Manifest::parse(&text(bad)).expect_err(bad).to_string().contains("capabilities.service"));
            assert!(Manifest::parse_stored(&text(bad)).is_ok(), "{bad}");
        }
        for good in ["h", "my_host:80", "[::1]:8080/a%20b", "10.0.0.7:65535/v1/a:b", "h/farms[7]", "h/a|b"] {
            assert!(Manifest::parse(&text(good)).is_ok(), "{good}");
        }
    }

    #[test]
    fn errors_name_the_key() {
        for (text, key) in [
            ("[capabilities]\nclocks = true", "clocks"),
            ("[capabilities]\nservice = 'ftp://host'", "capabilities.service"),
            ("[capabilities]\nservice = 'http://host/'", "capabilities.service"),
            ("[capabilities]\nservices = ['http://host']", "capabilities.services"),
            ("[limits]\nclosing_time = '301s'", "limits.closing_time"),
            ("[limits]\nmemory_mib = 5000", "limits.memory_mib"),
            ("[limits]\nturn_time = '0s'", "limits.turn_time"),
            ("[workers.a]\njob_time = '301s'", "workers.NAME.job_time"),
            ("[workers.a]\nunanswered_jobs = 0", "workers.NAME.unanswered_jobs"),
            ("[workers.'a b']", "workers.NAME"),
            ("workers = { a={}, b={}, c={}, d={}, e={}, f={}, g={}, h={}, i={} }", "at most 8"),
        ] {
            let error = parse(text).unwrap_err().to_string();
            assert!(error.contains(key), "{error}");
        }
    }
}
