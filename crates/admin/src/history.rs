//! Reading many hosts' feeds, and reconstructing each handover from them.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use statite_protocol::{Exclusion, HostId, MoveCause, Notice, SessionId, Term};
use statite_sky::ProcessId;

use super::{Call, Callee, Candidate, Cursor, FeedEvent, Operator, Record, Reply, Topic};

/// A host that logs faster than it can be read must not keep a reader from ever returning.
const MOST_PAGES: usize = 64;

/// A position in one topic on every host.
pub struct Reader {
    topic: Topic,
    session: Option<SessionId>,
    cursors: BTreeMap<ProcessId, Cursor>,
    /// Records that hosts dropped between two reads.
    pub missed: u64,
}

impl Reader {
    /// Starts at the oldest records that hosts still keep.
    pub fn new(topic: Topic, session: Option<SessionId>) -> Self {
        Self { topic, session, cursors: BTreeMap::new(), missed: 0 }
    }

    /// What those of `hosts` that answer have added since the last read, in order of their clocks.
    pub fn read(&mut self, operator: &mut Operator, hosts: &[impl Callee]) -> Vec<(HostId, Record)> {
        let mut hosts: Vec<_> = hosts.iter().map(|&host| operator.process(host)).collect();
        let mut records = Vec::new();
        for _ in 0..MOST_PAGES {
            let (topic, session) = (self.topic, self.session);
            let call = |host: &ProcessId| {
                (*host, Call::Feed { topic, session, after: self.cursors.get(host).copied() })
            };
            let mut replies = operator.call_all(hosts.iter().map(call)).into_iter();
            hosts.retain(|&host| {
                let Some(Ok(Reply::Feed(page))) = replies.next() else { return false };
                records.extend(page.records.into_iter().map(|record| (host.host, record)));
                self.cursors.insert(host, page.next);
                self.missed += page.missed;
                page.more
            });
            if hosts.is_empty() {
                break;
            }
        }
        records.sort_by_key(|(_, record)| record.at);
        records
    }
}

/// One change of source. A field is empty if no host that answered has a record of it.
#[derive(Clone, Debug, PartialEq)]
pub struct Handover {
    pub term: Term,
    pub at: SystemTime,
    pub to: HostId,
    /// The host that fenced; `None` after an election.
    pub from: Option<HostId>,
    pub cause: Option<MoveCause>,
    /// The hosts among which the successor was chosen.
    pub candidates: Vec<Candidate>,
    pub passed_over: Vec<(HostId, Exclusion)>,
    pub phases: Phases,
}

/// Where a handover's time went. Clients wait only for the last two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Phases {
    /// Fetching the base, which is trickled on purpose.
    pub seeding: Option<Duration>,
    /// From having the base to being hot.
    pub catch_up: Option<Duration>,
    pub delta_syncs: usize,
    /// Hot, and waiting for the fence.
    pub standing_by: Option<Duration>,
    /// From the source's last turn until it sent the fence.
    pub stopping: Option<Duration>,
    /// From then until the successor led. It spans two hosts' clocks.
    pub fence: Option<Duration>,
}

/// The handovers in one session's notices, by term. Records are matched within one host's own order only, so
/// the result is right even if clocks disagree.
pub fn handovers(records: &[(HostId, Record)]) -> Vec<Handover> {
    let mut by_host = BTreeMap::<HostId, Vec<&Record>>::new();
    records.iter().for_each(|(host, record)| by_host.entry(*host).or_default().push(record));

    let mut handovers = Vec::new();
    for (&to, own) in &by_host {
        for (place, record) in own.iter().enumerate() {
            let Some(&Notice::TookOver { term, fenced_from: from }) = notice(record) else { continue };
            let (candidates, passed_over) = Default::default();
            let phases = preparation(&own[..place], record.at);
            let mut handover =
                Handover { term, at: record.at, to, from, cause: None, candidates, passed_over, phases };
            if let Some(of_source) = from.and_then(|from| by_host.get(&from)) {
                add_sources_side(&mut handover, of_source);
            }
            handovers.push(handover);
        }
    }
    // Term 1 begins when the session is founded, which is not a handover.
    handovers.retain(|handover| handover.term > Term(1));
    handovers.sort_by_key(|handover| handover.term);
    handovers
}

fn preparation(before: &[&Record], took_over: SystemTime) -> Phases {
    let (mut phases, mut seeding_since) = (Phases::default(), None);
    for record in before {
        match &record.what {
            FeedEvent::Notice(Notice::Retired | Notice::TookOver { .. }) => {
                (phases, seeding_since) = Default::default()
            }
            FeedEvent::Notice(Notice::Seeding { .. }) => seeding_since = seeding_since.or(Some(record.at)),
            FeedEvent::Fetched { .. } => {
                phases.seeding = seeding_since.take().and_then(|since| record.at.duration_since(since).ok());
            }
            FeedEvent::Notice(Notice::DeltaSyncing { .. }) => phases.delta_syncs += 1,
            FeedEvent::Notice(Notice::Hot { catch_up }) => {
                phases.catch_up = Some(*catch_up);
                phases.standing_by = took_over.duration_since(record.at).ok();
            }
            _ => {}
        }
    }
    phases
}

fn add_sources_side(handover: &mut Handover, records: &[&Record]) {
    let is_the_fence = |record: &&Record| match notice(record) {
        Some(Notice::Fencing { to, at, .. }) => (*to, at.term.next()) == (handover.to, handover.term),
        _ => false,
    };
    let Some(fence) = records.iter().rposition(is_the_fence) else { return };
    let began =
        records[..fence].iter().rposition(|record| matches!(notice(record), Some(Notice::TookOver { .. })));
    for record in &records[began.unwrap_or(0)..] {
        match &record.what {
            FeedEvent::Weighed { chosen, candidates } if *chosen == handover.to => {
                handover.candidates.clone_from(candidates);
            }
            FeedEvent::Notice(Notice::PassedOver { host, why }) => handover.passed_over.push((*host, *why)),
            FeedEvent::Notice(Notice::Fencing { why, .. }) => handover.cause = Some(*why),
            FeedEvent::Notice(Notice::SteppedDown { stopped }) => {
                handover.phases.stopping = *stopped;
                // The source notes this after it has sent the fence, so the successor may have been first.
                handover.phases.fence = Some(handover.at.duration_since(record.at).unwrap_or_default());
                return;
            }
            _ => {}
        }
    }
}

fn notice(record: &Record) -> Option<&Notice> {
    match &record.what {
        FeedEvent::Notice(notice) => Some(notice),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::{Index, Position};

    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn said(host: u32, at_ms: u64, what: FeedEvent) -> (HostId, Record) {
        (HostId(host), Record { at: SystemTime::UNIX_EPOCH + ms(at_ms), session: SessionId::default(), what })
    }

    fn noted(host: u32, at_ms: u64, notice: Notice) -> (HostId, Record) {
        said(host, at_ms, FeedEvent::Notice(notice))
    }

    fn fence(from: u32, to: u32, term: u64, at_ms: u64, why: MoveCause) -> [(HostId, Record); 3] {
        let at = Position { term: Term(term - 1), index: Index(9) };
        [
            noted(from, at_ms, Notice::Fencing { to: HostId(to), at, why }),
            noted(from, at_ms + 1, Notice::SteppedDown { stopped: Some(ms(1)) }),
            noted(to, at_ms + 5, Notice::TookOver { term: Term(term), fenced_from: Some(HostId(from)) }),
        ]
    }

    #[test]
    fn a_fence_has_a_time_even_if_its_source_was_slow_to_note_it() {
        let mut records = Vec::from_iter(fence(0, 1, 2, 2000, MoveCause::Planned));
        let is_stepping_down = |record: &Record| matches!(notice(record), Some(Notice::SteppedDown { .. }));
        records.iter_mut().filter(|(_, it)| is_stepping_down(it)).for_each(|(_, it)| it.at += ms(100));
        assert_eq!(handovers(&records)[0].phases.fence, Some(Duration::ZERO));
    }

    #[test]
    fn each_handover_gets_its_own_reasons_and_phases() {
        let mut records = vec![
            noted(0, 0, Notice::TookOver { term: Term(1), fenced_from: None }),
            noted(0, 5, Notice::PassedOver { host: HostId(7), why: Exclusion::TooSlow }),
            noted(1, 10, Notice::Seeding { donor: HostId(0), within: ms(900) }),
            said(1, 810, FeedEvent::Fetched { donor: HostId(0) }),
            noted(1, 900, Notice::Hot { catch_up: ms(90) }),
        ];
        records.extend(fence(0, 1, 2, 2000, MoveCause::Planned));
        records.extend(fence(1, 0, 3, 3000, MoveCause::Operator));
        records.extend(fence(0, 1, 4, 4000, MoveCause::Draining));
        records.push(noted(2, 5000, Notice::TookOver { term: Term(6), fenced_from: None }));

        let found = handovers(&records);
        let causes: Vec<_> = found.iter().map(|handover| handover.cause).collect();
        assert_eq!(
            causes,
            [Some(MoveCause::Planned), Some(MoveCause::Operator), Some(MoveCause::Draining), None]
        );
        let swift = Phases { stopping: Some(ms(1)), fence: Some(ms(4)), ..Phases::default() };
        let seeded =
            Phases { seeding: Some(ms(800)), catch_up: Some(ms(90)), standing_by: Some(ms(1105)), ..swift };
        assert_eq!((found[0].phases, found[2].phases), (seeded, swift));
        assert_eq!(found[0].passed_over, [(HostId(7), Exclusion::TooSlow)]);
        assert_eq!(found[2].passed_over, []);
    }
}
