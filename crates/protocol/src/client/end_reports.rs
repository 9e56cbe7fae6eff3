//! When a client believes that the session has ended, if the host that says so is not serving it.
//!
//! An operator may have given that history up, and resumed the session from backups. The host cannot know until the crew
//! that carried on has reached it. So the client first asks the other hosts in range.

use std::collections::BTreeMap;

use crate::timing::{BELIEVE_END_AFTER, COMPLAIN_AFTER};
use crate::{Ending, HostId, Term, Time};

#[derive(Default)]
pub(super) struct EndReports {
    /// When the first and the last of a run of reports came.
    run: Option<(Time, Time)>,
    /// The hosts that have lately answered as members, each with its crew's last recovery, and when.
    members: BTreeMap<HostId, (Term, Time)>,
    /// The last report was of a close, and every member was then of its sender's crew.
    is_closed: bool,
    /// When a host last gave a refusal that can reopen, as one does that is recovering the session.
    open_at: Option<Time>,
}

impl EndReports {
    /// Notes a report, and returns whether to believe it.
    pub fn hear(&mut self, now: Time, from: HostId, ending: Ending) -> bool {
        // A gap may mean that the client was cut off, and then it has asked nobody.
        let run = self.run.filter(|&(_, last)| now.since(last) < COMPLAIN_AFTER);
        let first = run.map_or(now, |(first, _)| first);
        self.run = Some((first, now));
        self.forget_old(now);
        let own = self.members.get(&from).map(|&(recovery, _)| recovery);
        let has_rival = self.members.values().any(|&(recovery, _)| Some(recovery) != own);
        self.is_closed = ending != Ending::Lost && !has_rival;
        now.since(first) >= BELIEVE_END_AFTER && !has_rival && self.open_at.is_none()
    }

    /// Whether no crew answers but a closed one. A complaint would move that, and so hasten its deletion. A crew that
    /// has lost its state is different: it says so only to a client that complains.
    pub fn show_a_close(&self, now: Time) -> bool {
        self.run.is_some_and(|(_, last)| now.since(last) < COMPLAIN_AFTER) && self.is_closed
    }

    pub fn note_member(&mut self, now: Time, host: HostId, recovery: Term) {
        self.forget_old(now);
        self.members.insert(host, (recovery, now));
    }

    pub fn note_open(&mut self, now: Time) {
        self.open_at = Some(now);
    }

    fn forget_old(&mut self, now: Time) {
        self.members.retain(|_, &mut (_, at)| now.since(at) < BELIEVE_END_AFTER);
        self.open_at.take_if(|at| now.since(*at) >= BELIEVE_END_AFTER);
    }
}
