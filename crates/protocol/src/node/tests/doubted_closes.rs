//! O915: closes that an earlier release may have let an operator give up.

use super::*;
use crate::fixtures::{converted_close, evidence, recovered_crew, reopened_crew};
use crate::wire::{
    CensusAnswer, ClientMessage, FromStation, HostRequest, Poll, Remains, ToStation, Tombstone,
};
use crate::{ClientId, Owner, SessionId, StationId, Write};

const FIRST: Option<SessionId> = Some(SessionId([0; 16]));

impl Alone {
    fn with_tombstone(tombstone: &Tombstone) -> Self {
        Self::starting_with(vec![Stored::Retired {
            session: spec().id(),
            tombstone: wire::encode(tombstone),
        }])
    }

    /// The sky has hosts 0 to 5. These answer a census, each with what it holds. Returns what was then stored.
    fn take_census(&mut self, answers: &[(u32, Option<Crew>)]) -> Option<Tombstone> {
        self.sync();
        self.now += 1000;
        let asked = self.handle(Input::Hosts { session: spec().id(), hosts: (0..6).map(HostId).collect() });
        let round =
            asked.iter().find_map(|it| if let PeerBody::Census { round } = it { Some(*round) } else { None });
        answers.iter().find_map(|(host, crew)| {
            let evidence = crew.as_ref().map(|crew| evidence(crew, crew.since));
            let answer = Box::new(CensusAnswer { evidence, ..CensusAnswer::default() });
            self.hear(*host, PeerBody::CensusReply { round: round.expect("a census"), answer });
            self.actions.iter().find_map(|action| match action {
                Action::Write { writes, .. } => match &writes[..] {
                    [(_, Write::Retire(tombstone))] => wire::decode(tombstone).ok(),
                    _ => None,
                },
                _ => None,
            })
        })
    }

    fn tells_a_client(&mut self) -> bool {
        let message = ClientMessage::Hello(<_>::default());
        self.handle(Input::Client { site: spec().site, session: spec().id(), client: ClientId(0), message });
        self.actions.iter().any(|it| matches!(it, Action::Reply { .. }))
    }

    /// Whether it lists a close, and where it says that its list goes on.
    fn answer_poll(&mut self, list_from: Option<SessionId>) -> (bool, Option<SessionId>) {
        let (unheard, missing, discarded, sample) = Default::default();
        let poll = Poll { to: HostId(0).into(), list_from, unheard, missing, discarded, sample };
        let from = StationId { site: spec().site, number: 1 };
        self.handle(Input::Station { from, message: FromStation::Poll(poll.into()) });
        let answer = self.actions.iter().find_map(|action| match action {
            Action::SendToStation {
                message: ToStation { request: HostRequest::Holdings(it), .. }, ..
            } => Some((it.sessions.iter().any(|(_, it)| matches!(it, Remains::Closed { .. })), it.next)),
            _ => None,
        });
        answer.unwrap_or_default()
    }
}

#[test]
fn a_converted_close_is_told_to_nobody_while_enough_hosts_are_silent_to_hide_a_crew() {
    let mut alone = Alone::with_tombstone(&converted_close());
    for _ in 0..100 {
        assert_eq!(alone.take_census(&[(1, None), (2, None), (3, None)]), None);
        assert!(!alone.tells_a_client());
    }
    assert_eq!([FIRST, None].map(|from| alone.answer_poll(from)), [(false, None); 2]);

    let stored = alone.take_census(&[(1, None), (2, None), (3, None), (4, None)]).unwrap();
    assert!(alone.tells_a_client() && Alone::with_tombstone(&stored).tells_a_client());
    let answers = [None, FIRST, None].map(|from| alone.answer_poll(from));
    assert_eq!(answers, [(false, FIRST), (true, None), (false, None)], "the station lists it again, once");
}

#[test]
fn it_gives_way_to_a_crew_that_reopened_the_session_even_outside_its_own() {
    let mut alone = Alone::with_tombstone(&converted_close());
    let stored = alone.take_census(&[(1, None), (2, None), (5, Some(reopened_crew()))]);
    assert_eq!(stored, Some(Tombstone::released_by(reopened_crew())));
    assert!(!alone.tells_a_client() && !alone.answer_poll(FIRST).0);
}

#[test]
fn it_stands_against_a_crew_from_backups_that_no_operator_has_resumed() {
    let crew =
        Crew { loss_accepted: crate::Term(0), earlier_loss_accepted: crate::Term(0), ..reopened_crew() };
    let stored = Alone::with_tombstone(&converted_close())
        .take_census(&[1, 2, 3, 4].map(|it| (it, Some(crew.clone()))));
    assert_eq!(stored, Some(Tombstone { is_settled: true, ..converted_close() }));
}

#[test]
fn it_stands_if_a_restored_copy_has_taken_the_state() {
    let owner = Some(Owner { epoch: 1, session: SessionId([9; 16]) });
    let mut alone = Alone::with_tombstone(&Tombstone { owner, ..converted_close() });
    alone.sync();
    assert!(alone.tells_a_client());
    assert_eq!(alone.node.tombstones[&spec().id()].owner, owner);
}

/// R1941.
#[test]
fn a_converted_forced_close_is_not_told_while_other_voters_have_the_session() {
    for is_held in [true, false] {
        let mut alone = Alone::with_tombstone(&Tombstone { progress: None, ..converted_close() });
        let held = is_held.then_some(converted_close().crew);
        alone.take_census(&[(1, held.clone()), (2, held), (3, None), (4, None)]).unwrap();
        assert_eq!(alone.tells_a_client(), !is_held);
    }
}

/// O1942.
#[test]
fn it_stands_against_backups_that_the_earlier_release_had_only_started() {
    let (term, end) = (crate::Term::FIRST_GENERATION + 5, at(9, 6));
    let started = Crew { voters: reopened_crew().voters, ..recovered_crew(at(1, 5), 9) };
    let (since, gaps) = (at(term.0, 7), started.gaps_after_recovery(end, term));
    let resumed = Crew { since, gaps, reformed: term, confirmed: term, ..started }.accepting_loss();
    let answers = [1, 2, 3, 4].map(|it| (it, Some(resumed.clone())));
    let stored = Alone::with_tombstone(&converted_close()).take_census(&answers).unwrap();
    assert!(stored.ending.is_some(), "a new consent gave the close up");
}
