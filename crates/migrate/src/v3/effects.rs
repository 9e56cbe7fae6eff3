//! A ledger's effects, which become the queue of the service without a name.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{self as now, ServiceName, Unanswered};

use super::{Backlog, Digest, PastRejections, Rejected, Seq};

/// Consecutive fields of the ledger.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "EffectsNow")]
pub struct Effects {
    pub bodies: Backlog,
    pub paths: Vec<String>,
    pub records: [Record; 3],
    /// The statuses of `rejected`.
    pub _unsettled: BTreeMap<Seq, u16>,
    pub rejected: BTreeMap<Seq, Rejected>,
    pub past_rejections: PastRejections,
    /// The paths and bodies of the last settled effects, if their answers came during a close.
    pub untold: Vec<(String, Bytes)>,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub struct Record {
    pub left_out: u64,
    pub digest: Digest,
}

#[derive(Serialize)]
struct EffectsNow {
    last: Seq,
    inherited: Seq,
    queues: BTreeMap<ServiceName, Queue>,
    untold: BTreeMap<Seq, Unanswered>,
    past_rejections: PastRejections,
}

#[derive(Serialize)]
struct Queue {
    unanswered: BTreeMap<Seq, Unanswered>,
    record: ServiceRecord,
}

#[derive(Serialize)]
struct ServiceRecord {
    tallies: Vec<Tally>,
    given_up: u64,
}

#[derive(Serialize)]
struct Tally {
    count: Seq,
    digest: Digest,
}

impl From<Effects> for EffectsNow {
    fn from(Effects { bodies, paths, records, mut rejected, past_rejections, untold, .. }: Effects) -> Self {
        let Backlog { settled, digest, inherited, items } = bodies;
        let (first, last) =
            (settled.saturating_sub(untold.len() as u64), settled.saturating_add(items.len() as u64));
        let awaited = (first..last).zip(untold.into_iter().chain(paths.into_iter().zip(items)));
        let awaited = awaited.map(|(before, (path, body))| {
            let rejection = rejected.remove(&(before + 1)).map(Into::into);
            (before + 1, Unanswered { effect: now::Effect::post(path, body), rejection, received: None })
        });
        let (untold, unanswered) = awaited.partition(|&(number, _)| number <= settled);
        let own = settled.saturating_sub(inherited);
        let tally = |Record { left_out, digest }| Tally { count: own.saturating_sub(left_out), digest };
        let tallies = [Record { left_out: 0, digest }].into_iter().chain(records).map(tally).collect();
        let queue = Queue { unanswered, record: ServiceRecord { tallies, given_up: 0 } };
        Self { last, inherited, queues: [(ServiceName::default(), queue)].into(), untold, past_rejections }
    }
}

/// How many effects an app has made, and how many of them have been answered.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "AwaitedEffects")]
pub struct EffectCounts(u64, u64);

#[derive(Serialize)]
struct AwaitedEffects {
    last: u64,
    awaited: BTreeMap<u64, Awaited>,
    next_piece_at: u64,
}

/// Every field of today's has its default.
#[derive(Serialize)]
struct Awaited {}

impl From<EffectCounts> for AwaitedEffects {
    fn from(EffectCounts(last, answered): EffectCounts) -> Self {
        /// No release let an app await more.
        const MOST: usize = 256;
        let awaited = (answered..last).take(MOST).map(|before| (before + 1, Awaited {})).collect();
        Self { last, awaited, next_piece_at: 0 }
    }
}
