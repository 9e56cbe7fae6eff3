//! Turns the source's pages of pending inputs into events. Pages can be lost, repeated or reordered.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use super::ClientEvent;
use crate::Seq;
use crate::wire::PendingInputs;

/// More than an app can leave unfinished.
const MOST_PENDING: usize = 1 << 16;

#[derive(Default)]
pub(super) struct PendingReports {
    /// Inputs become pending in order, so none up to here still can, whatever an old page says.
    told_through: Seq,
    pending: BTreeSet<Seq>,
    /// An earlier connection may have been told that any input up to here is pending.
    inherited: Seq,
}

impl PendingReports {
    pub fn after(inherited: Seq) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// A client is told `Closed` only if the app has finished with all its inputs, and no page need have said so.
    pub fn on_closed(&mut self, events: &mut VecDeque<ClientEvent>) {
        let last = self.pending.last().copied().unwrap_or_default().max(self.inherited);
        self.settle(Seq(1)..last.next(), events);
    }

    /// Inputs after `acknowledged` wait for a later page.
    pub fn on_page(&mut self, page: &PendingInputs, acknowledged: Seq, events: &mut VecDeque<ClientEvent>) {
        let (mut next, end) = (page.among.start, page.among.end.min(acknowledged.next()));
        if next > self.told_through.next() {
            return;
        }
        for run in &page.runs {
            self.settle(next..run.start.min(end), events);
            let new = run.start.max(self.told_through.next()).0..run.end.min(end).0;
            for number in new.map(Seq).take(MOST_PENDING - self.pending.len()) {
                self.told_through = number;
                self.pending.insert(number);
                events.push_back(ClientEvent::Pending(number));
            }
            next = run.end;
        }
        self.settle(next..end, events);
    }

    fn settle(&mut self, inputs: Range<Seq>, events: &mut VecDeque<ClientEvent>) {
        if inputs.is_empty() {
            return;
        }
        let (first, last) = (inputs.start, inputs.end - 1);
        if self.pending.extract_if(inputs, |_| true).count() > 0 || last > self.told_through {
            self.told_through = self.told_through.max(last);
            events.push_back(ClientEvent::Settled(first..=last));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_change_is_told_once_and_in_order_however_the_pages_arrive() {
        let mut reports = PendingReports::default();
        let mut hear = |among: Range<u64>, pending: &[u64], acknowledged| {
            let runs = pending.iter().map(|&number| Seq(number)..Seq(number + 1)).collect();
            let (page, mut events) =
                (PendingInputs { among: Seq(among.start)..Seq(among.end), runs }, VecDeque::new());
            reports.on_page(&page, Seq(acknowledged), &mut events);
            events
        };
        let pending = |number| ClientEvent::Pending(Seq(number));
        let settled = |first, last| ClientEvent::Settled(Seq(first)..=Seq(last));
        assert_eq!(hear(4..7, &[6], 9), [], "the page before it was lost");
        assert_eq!(hear(1..4, &[1, 3], 1), [pending(1)]);
        assert_eq!(hear(1..4, &[3], 9), [settled(1, 2), pending(3)]);
        assert_eq!(hear(1..4, &[1, 3], 9), [], "an old page");
        assert_eq!(hear(4..7, &[6], 9), [settled(4, 5), pending(6)]);
        assert_eq!(hear(1..7, &[], 9), [settled(1, 6)]);
        assert_eq!(hear(1..7, &[], 9), []);
    }

    /// O2920.
    #[test]
    fn a_close_settles_what_this_connection_or_an_earlier_one_may_have_reported() {
        let at_close = |inherited, pending: Option<u64>| {
            let (mut reports, mut events) = (PendingReports::after(Seq(inherited)), VecDeque::new());
            if let Some(number) = pending.map(Seq) {
                let page = PendingInputs {
                    among: Seq(1)..number.next(),
                    runs: std::iter::once(number..number.next()).collect(),
                };
                reports.on_page(&page, number, &mut VecDeque::new());
            }
            reports.on_closed(&mut events);
            events
        };
        assert_eq!(at_close(0, None), []);
        assert_eq!(at_close(0, Some(3)), [ClientEvent::Settled(Seq(1)..=Seq(3))]);
        assert_eq!(at_close(5, None), [ClientEvent::Settled(Seq(1)..=Seq(5))]);
    }
}
