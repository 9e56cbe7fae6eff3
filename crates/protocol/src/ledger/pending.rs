//! An input is pending once the app has been handling it for 10 s. That is only reported, and the app is not told.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Account;
use crate::Seq;
use crate::wire::PendingInputs;

/// Of uptime, so a suspension or an outage does not count.
const PENDING_AFTER: Duration = Duration::from_secs(10);

/// How old a client's unfinished inputs are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct InputAges {
    /// The latest input that has ever been pending. Every unfinished one up to it is pending.
    last_pending: Seq,
    /// The latest unfinished input at each step of uptime in the last [`PENDING_AFTER`], where that had risen.
    recent: VecDeque<(Duration, Seq)>,
}

impl Account {
    pub(super) fn age_inputs(&mut self, uptime: Duration) {
        let InputAges { last_pending, recent } = &mut self.ages;
        let unfinished = || self.unfinished.values().copied();
        let dated = recent.back().map_or(*last_pending, |&(_, input)| input);
        recent.extend(unfinished().max().filter(|&latest| latest > dated).map(|latest| (uptime, latest)));
        while let Some((_, due)) = recent.pop_front_if(|(at, _)| uptime.saturating_sub(*at) >= PENDING_AFTER)
        {
            *last_pending = unfinished().filter(|&input| input <= due).fold(*last_pending, Seq::max);
        }
    }

    pub(super) fn pending_inputs(&self) -> impl Iterator<Item = Seq> {
        self.unfinished.values().copied().filter(|&input| input <= self.ages.last_pending)
    }

    /// The page that begins at `first`, or the first page if none is left from there on.
    pub(crate) fn pending_page(&self, first: Seq) -> Option<PendingInputs> {
        let last = Some(self.ages.last_pending).filter(|&last| last > Seq(0))?;
        let first = if first > last { Seq(1) } else { first };
        let mut runs = runs_of(self.pending_inputs().filter(|&input| input >= first));
        let end = runs.get(PendingInputs::MOST_RUNS).map_or(last.next(), |run| run.start);
        runs.truncate(PendingInputs::MOST_RUNS);
        Some(PendingInputs { among: first..end, runs })
    }
}

/// The runs of consecutive numbers among `numbers`, in order.
pub(crate) fn runs_of(numbers: impl Iterator<Item = Seq>) -> Vec<Range<Seq>> {
    let mut numbers: Vec<_> = numbers.collect();
    numbers.sort_unstable();
    numbers.chunk_by(|&a, &b| b <= a.next()).map(|run| run[0]..run[run.len() - 1].next()).collect()
}
