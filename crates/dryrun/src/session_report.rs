//! What happened to one session.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SessionReport {
    pub name: String,
    pub state_bytes: u64,
    pub handovers: u32,
    /// Each with its second in the sky's schedule.
    pub refusals: Vec<(f64, Cause)>,
    pub reopenings: Vec<f64>,
    /// When its client had worked off the backlog from each series of refusals.
    pub catch_ups: Vec<f64>,
    pub longest_refusal_s: f64,
    /// The longest that an input waited for its acknowledgement, until the last was offered. A slow source causes no
    /// refusal, and shows up here.
    pub longest_wait_s: f64,
    /// Until an input's acknowledgement, faults included.
    pub median_above_floor_ms: Option<f64>,
    /// It was still refused a minute after the last input.
    pub never_reopened: bool,
    /// By then no host within reach had a copy of it.
    pub out_of_reach: bool,
    /// How often it could not be created, if it opens during the run.
    pub declined: u32,
    /// If it closes, the hosts that still have a copy or a base of it at the end.
    pub left_behind: Option<u32>,
    pub late_successors: u32,
    /// The new copies that broke promise 13.
    pub late_catch_ups: u32,
    /// From a copy's having its base to its being hot.
    pub longest_catch_up_s: f64,
    /// By reason.
    pub passed_over: BTreeMap<String, u32>,
    /// How often a host that cannot keep up with it became its source.
    pub handed_to_hopeless: u32,
    pub bases: u32,
    /// The bases whose receiver cannot keep up with the session, or was later passed over as too slow.
    pub bases_to_slow_hosts: u32,
    /// The bytes of base transfers that were abandoned.
    pub abandoned_bytes: u64,
    /// The report keeps the old name as its key, for scripts that read it.
    #[serde(rename = "leaps")]
    pub delta_syncs: u32,
    /// The messages that its client's station released, without a round trip to the source.
    pub released_at_station: u32,
}

/// Why a session was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    LateBase,
    CopyNotReady,
    SlowSuccessor,
    NoSuccessor,
    NoCapableHost,
    SlowSource,
    FullLink,
    VotersOutOfReach,
    Other,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::LateBase => "a capable host in range was still waiting for its base",
            Self::CopyNotReady => "a capable host in range had a copy, and had not taken over",
            Self::SlowSuccessor => "only hosts that are too slow were seeded",
            Self::NoSuccessor => "no host in range was being seeded",
            Self::NoCapableHost => "no capable host was in range",
            Self::SlowSource => "its source was too slow",
            Self::FullLink => "its log was waiting for a full link",
            Self::VotersOutOfReach => "most of its voters were out of reach or down",
            Self::Other => "a capable source was in range, and did not serve",
        })
    }
}
