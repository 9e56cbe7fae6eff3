//! Whether a session runs the app that `--running` names.

use std::collections::btree_map::{BTreeMap, Entry};
use std::str::FromStr;
use std::time::Duration;

use parking_lot::Mutex;
use statite_admin::{Operator, SessionSurvey};
use statite_membrane::{Bundle, Manifest};
use statite_protocol::BundleHash;

use crate::output::printable;

/// A handover or an election is over within this time.
const SOURCE_TIME: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub enum App {
    Named(String),
    Version(BundleHash),
}

impl FromStr for App {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match blake3::Hash::from_hex(text) {
            Ok(hash) => Ok(Self::Version(hash.into())),
            Err(_) if Manifest::is_name(text) => Ok(Self::Named(text.into())),
            Err(_) => {
                Err("give the name in the app's manifest, or the hash of one version, and not a directory")
            }
        }
    }
}

pub struct Running {
    app: App,
    or_version: Option<BundleHash>,
    /// Of the versions that have been downloaded.
    names: Mutex<BTreeMap<BundleHash, String>>,
}

impl Running {
    pub fn new(app: App, or_version: Option<BundleHash>) -> Self {
        Self { app, or_version, names: Mutex::default() }
    }

    /// Whether each session is meant, or `None` if that is unknown. Those that are between two sources are waited for,
    /// and left as they were last seen.
    pub fn judge(&self, operator: &mut Operator, sessions: &mut [SessionSurvey]) -> Vec<Option<bool>> {
        let is_unknown = |session: &SessionSurvey| session.version().is_none();
        if sessions.iter().any(is_unknown) {
            operator.within(SOURCE_TIME, |operator| {
                let newer = operator.survey().ok()?.sessions();
                for session in sessions.iter_mut().filter(|it| is_unknown(it)) {
                    newer.iter().find(|it| it.id() == session.id()).inspect(|it| session.clone_from(it));
                }
                (!sessions.iter().any(is_unknown)).then_some(())
            });
        }
        sessions.iter().map(|session| self.is_run_by(operator, session)).collect()
    }

    fn is_run_by(&self, operator: &mut Operator, session: &SessionSurvey) -> Option<bool> {
        let version = session.version()?;
        match &self.app {
            _ if self.or_version == Some(version) => Some(true),
            App::Version(wanted) => Some(*wanted == version),
            App::Named(wanted) => {
                let mut names = self.names.lock();
                if let Entry::Vacant(entry) = names.entry(version) {
                    let bundle = operator.download(&mut session.processes(), version).ok()?;
                    entry.insert(Bundle::decode(bundle).ok()?.manifest().name.clone());
                }
                Some(names[&version] == *wanted)
            }
        }
    }
}

pub fn doubt(session: &SessionSurvey) -> String {
    format!(
        "{} is {}, and no source confirms which app it runs",
        printable(&session.status().name),
        session.state_name()
    )
}
