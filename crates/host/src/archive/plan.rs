//! Choosing how far a save goes, and which hosts its parts come from.

use std::cmp::Reverse;
use std::time::Duration;

use statite_admin::{Operator, SessionSurvey};
use statite_protocol::wire::{Role, SessionStatus, State, Trace};
use statite_protocol::{HostId, Index, MemberId, Position, SessionId, Term};

/// A source that has not committed its log's end after this long has lost its majority.
pub(super) const COMMIT_TIME: Duration = Duration::from_secs(2);

/// Where a save is to end. See [`Saved`](super::Saved) for the rest.
#[derive(Clone, Copy)]
pub(super) struct End {
    pub through: Position,
    pub confirmed: bool,
    pub is_last: bool,
    pub committed: Index,
}

/// Where each part of a save comes from.
pub(super) struct Plan {
    pub session: SessionId,
    pub base_host: HostId,
    pub base: Position,
    /// In order, and never empty. The first continues from the base, and the last reaches the end.
    pub stretches: Vec<Stretch>,
    pub end: End,
    pub reformed: Term,
}

impl Plan {
    /// `None` stands for any host.
    pub fn has_base_of(&self, host: Option<HostId>) -> bool {
        host.is_none_or(|it| it == self.base_host)
    }
}

/// Entries from one host's log.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub host: HostId,
    /// Where that host's log starts.
    pub log_start: Position,
    pub through: Position,
}

/// The end of a source's log, once that is committed. Failing that, the end of the most advanced log. A shorter one could
/// lack an acknowledged input, because members learn of a commit only after they have the entry. If the
/// logs have been put back, a base may be more advanced than any.
pub(super) fn newest_end(operator: &mut Operator, session: &mut SessionSurvey) -> End {
    let may_commit = session.holders.iter().any(|(_, held)| held.role != Role::Recovered);
    let committed = may_commit.then(|| committed_end(operator, session)).flatten();
    let ends = own_crew(session).map(|(_, held)| (held.served_end(), held.log_end));
    let (served, through) = ends.max().expect("a surveyed session has a holder");
    // A recovery that nobody has confirmed may have missed a disk, which has returned since.
    let is_newest = |end: &End| end.confirmed || served <= session.status().served_end();
    match (committed.filter(is_newest), session.base_ahead()) {
        (Some(end), _) if end.confirmed => end,
        _ if let Some(through) = session.accepted_end() => unconfirmed_end(session, through),
        (Some(end), None) => end,
        (_, ahead) => unconfirmed_end(session, ahead.map_or(through, |(_, base)| base)),
    }
}

fn committed_end(operator: &mut Operator, session: &mut SessionSurvey) -> Option<End> {
    let mut asked: Option<SessionStatus> = None;
    let look = |operator: &mut Operator| {
        // After a handover, only the new source knows what is committed. A source that no majority echoes may have been
        // deposed, and its successor may have acknowledged more.
        let status = session.status();
        asked.take_if(|asked| asked.term != status.term);
        asked = asked.take().or_else(|| status.has_lease.then(|| status.clone()));
        let reached = asked.clone().filter(|asked| {
            status.committed >= asked.log_end.index && (status.has_led_since(asked) || asked.is_closed())
        });
        let found = session.source().zip(reached);
        if found.is_none() {
            *session = operator.resurvey(session)?;
        }
        found
    };
    let (source, asked) = operator.within(COMMIT_TIME, look)?;
    // A log that was recovered from disks may be stale, even though it is committed.
    let confirmed = matches!(operator.inspect(source, session.id()), Ok(Trace::Held { confirmed: true, .. }));
    let has_stopped = matches!(asked.state, Some(State::Closing { .. } | State::Unsaved | State::Closed));
    let through = asked.log_end;
    Some(End { through, confirmed, is_last: confirmed && has_stopped, committed: through.index })
}

fn unconfirmed_end(session: &SessionSurvey, through: Position) -> End {
    let in_term = || own_crew(session).filter(|(_, held)| held.log_end.term == through.term);
    let is_on_a_majority = |&index: &Index| {
        let has_it = |voter: MemberId| {
            in_term().any(|(host, held)| *host == voter.host() && held.log_end.index >= index)
        };
        session.status().crew.majority(has_it)
    };
    let replicated = in_term().map(|(_, held)| held.log_end.index).filter(is_on_a_majority);
    // A log that ends in a later term has committed other entries.
    let told = own_crew(session).filter(|(_, held)| held.log_end.term <= through.term);
    let committed = replicated.chain(told.map(|(_, held)| held.committed)).max();
    End { through, confirmed: false, is_last: false, committed: committed.unwrap_or_default() }
}

/// The holders, without those of a crew that old disks have brought back. Their logs are another history.
pub(super) fn own_crew(session: &SessionSurvey) -> impl Iterator<Item = &(HostId, SessionStatus)> {
    let all = session.holders.iter().map(|(_, held)| held);
    session.holders.iter().filter(move |(_, held)| !held.is_stale_crew(all.clone()))
}

/// The ways to get a base and the log from there to `end`, best first. Plans that put no load on the source are preferred.
pub(super) fn plans(surveyed: &SessionSurvey, end: End) -> Vec<Plan> {
    let has_end = |held: &SessionStatus| {
        // Only one source writes in each term, and a log that ends in a later term has every committed entry.
        let (last, through) = (held.log_end, end.through);
        last.index >= through.index
            && (last.term == through.term || (last.term > through.term && end.confirmed))
    };
    let (mut plans, reformed) = (Vec::new(), surveyed.status().crew.reformed);
    for (base_host, base) in own_crew(surveyed).filter_map(|(host, held)| Some((*host, held.base?))) {
        for (host, log) in own_crew(surveyed).filter(|(_, held)| has_end(held)) {
            // A host reports only a base that its own log holds and has committed.
            let through =
                if *host == base_host && base.index > end.through.index { base } else { end.through };
            for stretches in joined(surveyed, base, stretch(*host, log, through)) {
                plans.push(Plan {
                    session: surveyed.id(),
                    base_host,
                    base,
                    stretches,
                    end: End { through, committed: end.committed.max(base.index), ..end },
                    reformed,
                });
            }
        }
    }
    let source = surveyed.source();
    plans.sort_by_key(|it| {
        (
            it.stretches.len(),
            it.base_host != it.stretches[0].host,
            Some(it.base_host) == source,
            Reverse(it.base),
        )
    });
    plans
}

/// The ways to get a base that no log leads to, one for each host that has it.
pub(super) fn plans_for_base(surveyed: &SessionSurvey, base: Position) -> Vec<Plan> {
    let has_it = |held: &SessionStatus| held.former_logs.iter().any(|it| it.base == Some(base));
    let plan = |&(host, _): &(HostId, _)| Plan {
        session: surveyed.id(),
        base_host: host,
        base,
        stretches: vec![Stretch { host, log_start: base, through: base }],
        end: End { through: base, confirmed: false, is_last: false, committed: Index(0) },
        reformed: surveyed.status().crew.reformed,
    };
    surveyed.holders.iter().filter(|(_, held)| has_it(held)).map(plan).collect()
}

/// The ways to get from `base` to the end of `last`. A member that has joined lately has a log that starts after the
/// others' bases, and their logs have what lies between.
fn joined(surveyed: &SessionSurvey, base: Position, last: Stretch) -> Vec<Vec<Stretch>> {
    let joint = last.log_start;
    if base.index >= joint.index {
        return Vec::from_iter((base.index <= last.through.index).then(|| vec![last]));
    }
    let reaches = |held: &SessionStatus| held.log_start < joint.index && joint.index <= held.log_end.index;
    let earlier = own_crew(surveyed).filter(|(_, held)| reaches(held));
    let ways = earlier.flat_map(|(host, held)| joined(surveyed, base, stretch(*host, held, joint)));
    ways.map(|way| [way, vec![last]].concat()).collect()
}

pub(super) fn stretch(host: HostId, held: &SessionStatus, through: Position) -> Stretch {
    Stretch { host, log_start: Position { term: held.log_start_term, index: held.log_start }, through }
}
