//! The promises by name, and how a broken one is reported.

use std::fmt;

use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

/// Without a cap, one bug could produce thousands of violations a second.
const KEPT_PER_PROMISE: usize = 4;

/// The discriminants are the promises' numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Not a promise of the runtime, but the condition for judging any.
    CompleteRecord = 0,
    OneEmitter,
    OneValue,
    Order,
    AcknowledgedMeansKept,
    EffectsOnce,
    NoDivergence,
    HonestRefusal,
    Pause,
    NoHiding,
    AbruptLoss,
    RefusalIsRare,
    Overhead,
    CatchUp,
    FlatCost,
    /// Promise 15 is judged by the checkers of 4, 5 and 6.
    Overload = 16,
}

impl Promise {
    pub const ALL: [Self; 16] = [
        Self::CompleteRecord,
        Self::OneEmitter,
        Self::OneValue,
        Self::Order,
        Self::AcknowledgedMeansKept,
        Self::EffectsOnce,
        Self::NoDivergence,
        Self::HonestRefusal,
        Self::Pause,
        Self::NoHiding,
        Self::AbruptLoss,
        Self::RefusalIsRare,
        Self::Overhead,
        Self::CatchUp,
        Self::FlatCost,
        Self::Overload,
    ];

    /// Safety promises hold under any fault and on any machine, however slow.
    pub fn is_safety(self) -> bool {
        self <= Self::HonestRefusal
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::CompleteRecord => "complete record",
            Self::OneEmitter => "one emitter",
            Self::OneValue => "one value per number",
            Self::Order => "order",
            Self::AcknowledgedMeansKept => "acknowledged means kept",
            Self::EffectsOnce => "effects once",
            Self::NoDivergence => "no divergence",
            Self::HonestRefusal => "honest refusal",
            Self::Pause => "pause",
            Self::NoHiding => "no hiding",
            Self::AbruptLoss => "abrupt loss",
            Self::RefusalIsRare => "refusal is rare",
            Self::Overhead => "overhead",
            Self::CatchUp => "catch-up",
            Self::FlatCost => "flat cost",
            Self::Overload => "overload is contained",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    /// `None` if it concerns the run as a whole.
    pub session: Option<u32>,
    pub at_s: Option<f64>,
    pub what: String,
}

impl Violation {
    pub fn of_run(promise: Promise, what: impl Into<String>) -> Self {
        Self { promise, session: None, at_s: None, what: what.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.promise.fmt(f)?;
        self.session.map_or(Ok(()), |session| write!(f, ", session {session}"))?;
        self.at_s.map_or(Ok(()), |at| write!(f, ", at {at:.3} s"))?;
        write!(f, ": {}", self.what)
    }
}

/// A checker's result: `Ok`, or how the promise was broken.
pub(crate) type Check = Result<(), String>;

/// Fails the enclosing [`Check`] with a message unless the condition holds.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        match $holds {
            true => {}
            false => return Err(format!($($message)+)),
        }
    };
}
pub(crate) use require;

/// The first few violations of each promise by one session.
pub(crate) struct Violations {
    session: u32,
    pub kept: Vec<Violation>,
}

impl Violations {
    pub fn new(session: u32) -> Self {
        Self { session, kept: Vec::new() }
    }

    pub fn note(&mut self, promise: Promise, at: SkyTime, check: Check) {
        if let Err(what) = check
            && self.kept.iter().filter(|kept| kept.promise == promise).count() < KEPT_PER_PROMISE
        {
            self.kept.push(Violation {
                promise,
                session: Some(self.session),
                at_s: Some(at.as_secs_f64()),
                what,
            });
        }
    }
}
