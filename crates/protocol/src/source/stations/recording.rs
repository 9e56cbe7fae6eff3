//! Has the stations record the last rejection and all that is [lasting](Lasting), each with a mark for the log that has it.
//!
//! A recovery compares only marks. A fact without one would not stop a log that lacks it.

use super::Stations;
use crate::member::Member;
use crate::{ClientId, Facts, Lasting, ProtocolVersion, Rank, Seq, Time};

#[derive(Clone, Default, PartialEq)]
struct Account {
    last_rejected: Seq,
    lasting: Lasting,
}

#[derive(Default)]
pub(super) struct Recording {
    committed: Account,
    /// One is waited for at a time, or an app that keeps calling would keep every answer out of date.
    awaited: Option<(Account, Rank)>,
    recorded: Account,
    /// The session's version has [`Facts::lasting`].
    has_lasting: bool,
}

impl Account {
    fn is_in(&self, facts: &Facts) -> bool {
        facts.last_rejected.unwrap_or_default() >= self.last_rejected
            && facts.include(&Facts { lasting: self.lasting.clone(), ..Facts::default() })
    }
}

impl Stations {
    /// Call it after [`observe`](Self::observe).
    pub fn observe_lasting(&mut self, now: Time, member: &Member, tick: bool) {
        let (Some(ledger), recording) = (member.ledger(), &mut self.recording) else { return };
        recording.committed.last_rejected = ledger.last_rejected();
        recording.has_lasting = member.consensus.crew().version >= ProtocolVersion::SEVEN;
        if recording.has_lasting {
            // Finding them takes a look at every client that has ever left.
            let barred = if tick { ledger.clients.barred().collect() } else { Default::default() };
            let (last_call, track_jumps) = (ledger.calls.last(), ledger.clients.track_jumps);
            recording.committed.lasting.merge(Lasting { last_call, track_jumps, barred });
        }
        self.count_records(now);
        if let Some(rank) = self.committed
            && self.recording.awaited.is_none()
            && self.recording.committed != self.recording.recorded
        {
            self.recording.awaited = Some((self.recording.committed.clone(), rank));
            self.accounts.wanted = self.accounts.wanted.next();
            self.await_note(rank);
            // A new source may have had the answers before its state.
            self.count_records(now);
        }
    }

    fn count_records(&mut self, now: Time) {
        let Some((account, rank)) = &self.recording.awaited else { return };
        for link in self.links.values_mut().filter(|it| it.noted >= Some(*rank)) {
            if link.record.as_ref().is_some_and(|it| it.covers(*rank) && account.is_in(&it.facts)) {
                link.noted_account = self.accounts.wanted;
            }
        }
        self.count_notes(now);
        if let Some((account, _)) = self.recording.awaited.take_if(|_| !self.accounts.is_awaited()) {
            self.recording.recorded = account;
        }
    }

    /// What the stations are to be told.
    pub fn lasting(&self) -> &Lasting {
        &self.recording.committed.lasting
    }

    /// What any of them has been told, in this history or another.
    pub fn recorded_lasting(&self) -> Lasting {
        let mut all = Lasting::default();
        self.records().filter_map(|(_, record)| record).for_each(|it| all.merge(it.facts.lasting.clone()));
        all
    }

    /// Whether some station that is waited for has yet to record any of this.
    pub fn awaits_recording(&self) -> bool {
        self.accounts.is_awaited()
    }

    pub(super) fn has_recorded_rejections(&self) -> bool {
        self.recording.recorded.last_rejected >= self.recording.committed.last_rejected
    }

    pub fn has_recorded_call(&self, call: Seq) -> bool {
        !self.recording.has_lasting || self.recording.recorded.lasting.last_call >= call
    }

    /// It is true too if they have no room for it.
    pub fn has_recorded_bar(&self, client: ClientId) -> bool {
        let barred = &self.recording.recorded.lasting.barred;
        let is_left_out = barred.len() == Lasting::MOST_BARRED && barred.last() < Some(&client);
        !self.recording.has_lasting || barred.contains(&client) || is_left_out
    }
}
