//! What a server of the HTTP API may change at a station: it may name a session that has never run, and withdraw that
//! name. Anything else could stop a session's recovery, or make one copy of a state pass for its owner.

use super::Station;
use crate::wire::StationRequest;
use crate::{Facts, SessionId, Time};

impl<P: Clone> Station<P> {
    pub(super) fn allows_api(&self, now: Time, request: &StationRequest) -> bool {
        let may_add = |session: &SessionId, facts: &Facts| {
            self.has_never_run(now, session) && facts.are_of_a_new_session()
        };
        match request {
            StationRequest::Read(_) => true,
            StationRequest::Announce(session, facts) | StationRequest::AnnounceFor(session, facts, _) => {
                may_add(session, facts)
            }
            // A close that the session's source has recorded can be confirmed so.
            StationRequest::Record(all) => all.iter().all(|(session, facts)| {
                self.records.get(session).is_some_and(|it| it.facts.include(facts)) || may_add(session, facts)
            }),
            StationRequest::RefuseFirstNote(session) => {
                self.records.get(session).is_some_and(|it| it.mark.is_some())
                    || self.has_never_run(now, session)
            }
            StationRequest::DiscardLostRecords => false,
        }
    }

    /// The lack of a mark shows nothing on a disk that may be old, or has been emptied.
    fn has_never_run(&self, now: Time, session: &SessionId) -> bool {
        self.site.is_current()
            && (self.is_whole(session) || !self.may_lack_sessions(now))
            && self.records.get(session).is_none_or(|it| !it.may_have_run())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::fixtures::{at, ms, spec};
    use crate::wire::StartId;
    use crate::{End, Rank, StationAction, StationInput, StationRecord, Term, Ticket};

    const SESSION: SessionId = SessionId([7; 16]);

    fn with_end(end: End) -> StationRequest {
        StationRequest::Record(vec![(SESSION, Facts { end, ..Facts::default() })])
    }

    fn writes() -> [StationRequest; 3] {
        let facts = Facts::of_new(&spec(), statite_sky::CellId::FIRST);
        [
            StationRequest::Announce(SESSION, facts.into()),
            StationRequest::RefuseFirstNote(SESSION),
            with_end(End::Closed),
        ]
    }

    fn having_run(end: End) -> Station<()> {
        let (mark, facts) =
            (Some(Rank { generation: Term(0), end: at(1, 9) }), Facts { end, ..Facts::default() });
        Station::new(StartId(1), [(SESSION, StationRecord { mark, facts, ..StationRecord::default() })])
    }

    /// A refusal must be said, and change nothing.
    fn is_refused(station: &mut Station<()>, request: StationRequest) -> bool {
        let (before, mut actions) = (station.records.clone(), Vec::new());
        station.handle(ms(0), StationInput::Api { from: (), request });
        station.poll(ms(0), &mut actions);
        station.handle(ms(0), StationInput::Synced(Ticket(station.ticket.0 - 1)));
        station.poll(ms(0), &mut actions);
        let Some(StationAction::Answer { answer, .. }) = actions.pop() else { panic!("there is no answer") };
        assert!(!answer.is_refusal || station.records == before);
        answer.is_refusal
    }

    #[test]
    fn a_name_can_be_recorded_and_withdrawn_but_nothing_discarded() {
        let station = &mut Station::new(StartId(1), []);
        assert_eq!(writes().map(|it| is_refused(station, it)), [false; 3]);
        let saved = StationRequest::Record(vec![(SESSION, Facts { is_saved: true, ..Facts::default() })]);
        for request in
            [with_end(End::Forced), with_end(End::Discarded), saved, StationRequest::DiscardLostRecords]
        {
            assert!(is_refused(station, request));
        }
    }

    #[test]
    fn the_close_of_a_session_that_has_run_can_only_be_confirmed() {
        let open = &mut having_run(End::Open);
        assert_eq!(writes().map(|it| is_refused(open, it)), [true, false, true]);
        assert_eq!(open.records, having_run(End::Open).records);
        assert!(!is_refused(&mut having_run(End::Closed), with_end(End::Closed)));
    }

    /// O909.
    #[test]
    fn a_station_that_may_have_forgotten_a_session_takes_no_word_on_it() {
        for input in [
            StationInput::RecordsLost { orbit: Duration::from_secs(60) },
            StationInput::Site { own: 1, listed: [1, 2].into(), revoked: [].into() },
        ] {
            let station = &mut Station::new(StartId(1), []);
            station.handle(ms(0), input);
            assert_eq!(writes().map(|it| is_refused(station, it)), [true; 3]);
        }
    }
}
