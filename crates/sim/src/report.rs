//! What a run found.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::excuse::Excuse;
use crate::intensity::Intensity;
use statite_protocol::Digest;

/// The promise that a check belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    OneEmitter,
    OneValuePerNumber,
    Order,
    AcknowledgedMeansKept,
    /// Nobody is shown anything before a station has noted it.
    NoteThenShow,
    EffectsOnce,
    /// A named service that ignores keys gets a call at most once, and the app is told the truth about it.
    CallsAtMostOnce,
    OneResultPerJob,
    NoDivergence,
    HonestRefusal,
    /// Nothing is deleted, and nothing that is owed is given up, unless an operator says so.
    OnlyAnOperatorDiscards,
    /// Only stale inputs without numbers are dropped, transient outputs keep their order, and the app is told the truth about its clients.
    LiveData,
    /// Served or refused within two seconds.
    Resumption,
    RefusalIsRare,
    /// A session reopens within five seconds of the end of a power cut, without an operator.
    OrdinaryFaultsNeedNobody,
    /// Once the faults are over, clients are served, the crew is whole and former members have deleted their data.
    Progress,
    /// The protocol misused a disk, a copy or its own deadline.
    Contract,
    NoPanic,
}

impl Promise {
    pub(crate) fn broken<T>(self, what: String) -> Result<T, Violation> {
        Err(Violation { promise: self, what })
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{promise:?}: {what}")]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

/// Returns a violation of the named promise unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $promise:ident, $($what:tt)+) => {
        if !$condition {
            return $crate::report::Promise::$promise.broken(format!($($what)+));
        }
    };
}
pub(crate) use ensure;

/// How often each thing happened, which shows what the runs really covered.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    pub counts: BTreeMap<&'static str, u64>,
    /// The longest that an input waited for its acknowledgement where the limit is two seconds.
    pub longest_wait: Duration,
}

impl Tally {
    pub fn get(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    pub(crate) fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub(crate) fn excuse(&mut self, excuse: Excuse, is_used: bool) {
        self.add(excuse.name(), is_used.into());
    }

    pub(crate) fn add(&mut self, what: &'static str, times: u64) {
        *self.counts.entry(what).or_default() += times;
    }

    pub(crate) fn merge(&mut self, other: &Tally) {
        other.counts.iter().for_each(|(what, times)| self.add(what, *times));
        self.longest_wait = self.longest_wait.max(other.longest_wait);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, times)| writeln!(f, "{times:>12}  {what}"))?;
        write!(
            f,
            "{:>12.3}  seconds, the longest wait with a standby and at most one fault",
            self.longest_wait.as_secs_f64()
        )
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub seed: u64,
    pub is_harsh: bool,
    pub intensity: Intensity,
    /// Simulated time until the end, or until the violation.
    pub elapsed: Duration,
    /// A hash of every event's time and of everything that clients were given.
    pub fingerprint: Digest,
    pub tally: Tally,
    pub violation: Option<Violation>,
}

/// The command that runs a seed again.
pub(crate) fn command((seed, is_harsh): (u64, bool)) -> String {
    format!("statite sim --seed {seed}{} --trace", if is_harsh { " --harsh" } else { "" })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, intensity, fingerprint, .. } = self;
        let seconds = self.elapsed.as_secs_f64();
        match &self.violation {
            None => write!(f, "seed {seed} ({intensity:?}) passed: {seconds:.1} s, trace {fingerprint}"),
            Some(violation) => {
                write!(
                    f,
                    "seed {seed} ({intensity:?}) failed at {seconds:.6} s: {violation}\n  repeat it with: {}",
                    command((*seed, self.is_harsh))
                )
            }
        }
    }
}
