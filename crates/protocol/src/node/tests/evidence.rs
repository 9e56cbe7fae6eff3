//! What a host shows to a census and to a crew that is running, and what it does when it is shown more.

use std::sync::Arc;

use super::{Alone, invite, metadata, stored, welcome};
use crate::fixtures::{at, crew, evidence, ms, outline, recovered_crew, spec};
use crate::member::ReplicaMetadata;
use crate::wire::{CensusAnswer, CloseRecord, PeerBody, Tombstone};
use crate::{Ancestor, Crew, Evidence, HostId, Position, Seq, SessionSpec, Stored, Term, wire};

fn answer(alone: &mut Alone) -> CensusAnswer {
    match &alone.hear(5, PeerBody::Census { round: 0 })[..] {
        [PeerBody::CensusReply { answer, .. }] => (**answer).clone(),
        other => panic!("{other:?}"),
    }
}

/// On hosts 3, 4 and 5, serving since it was recovered from a log that ends here.
fn serving_from(end: Position, term: u64) -> Crew {
    Crew { confirmed: Term(term), voters: crew(end, &[3, 4, 5]).voters, ..recovered_crew(end, term) }
}

#[test]
fn a_host_says_for_ten_seconds_that_it_has_just_started() {
    let mut alone = Alone::empty();
    let says_so = [0, 9999, 10_000].map(|now| {
        alone.now = now;
        answer(&mut alone).has_just_started
    });
    assert_eq!(says_so, [true, true, false]);
}

#[test]
fn a_host_that_cannot_read_a_restored_copys_ledger_says_that_it_may_own_the_state() {
    let ancestors = vec![Ancestor { session: spec().id(), effects: Seq(0), term: Term(1) }];
    let copy = Arc::new(SessionSpec { ancestors, ..spec() });
    let session = copy.id();
    let metadata = wire::encode(&ReplicaMetadata { spec: copy, ..metadata(crew(at(1, 2), &[0, 1, 2])) });
    let log = outline(at(1, 3), at(1, 9));
    let held = Stored::Member { session, metadata, log, bases: Vec::new(), incomplete: false };
    assert_eq!(answer(&mut Alone::starting_with(vec![held])).copy_epoch, Some(u64::MAX));
    assert_eq!(answer(&mut Alone::restarted(at(1, 9), &[])).copy_epoch, None);
}

#[test]
fn a_host_tells_every_member_of_a_running_crew_of_a_commit_that_it_lacks() {
    let told = |end| {
        let sent = Alone::restarted(at(1, 9), &[]).hear(3, invite(serving_from(end, 9)));
        sent.iter().filter(|it| matches!(it, PeerBody::Contradiction { by: HostId(0), .. })).count()
    };
    assert_eq!([at(1, 2), at(1, 3)].map(told), [3, 0]);
}

#[test]
fn a_host_tells_a_running_crew_of_a_later_term_that_an_operator_has_given_up() {
    let told = |term| {
        let sent =
            Alone::restarted(at(term, 9), &[]).hear(3, invite(serving_from(at(1, 3), 9).accepting_loss()));
        sent.iter().filter(|it| matches!(it, PeerBody::GivenUp(its) if *its == Term(term))).count()
    };
    assert_eq!([8, 20].map(told), [0, 3]);
}

#[test]
fn a_recovered_log_is_left_for_a_running_crew_only_if_that_holds_all_of_it() {
    let is_left = |own: Crew, end, later: Crew| {
        let mut alone = Alone::starting_with(vec![stored(&metadata(own), outline(at(1, 3), end), &[])]);
        let evidence = Evidence { is_running: true, ..evidence(&later, later.since) };
        let answer = CensusAnswer { evidence: Some(evidence), ..CensusAnswer::default() };
        alone.hear(3, PeerBody::CensusReply { round: 0, answer: Box::new(answer) });
        alone.node.recovered_replicas.is_empty()
    };
    let own = recovered_crew(at(1, 9), 20);
    assert!(is_left(own.clone(), at(1, 9), serving_from(at(1, 12), 30)));
    assert!(
        !is_left(own, at(1, 9), serving_from(at(1, 8), 30)),
        "it has deleted an entry that the other lacks"
    );
}

#[test]
fn a_log_is_reported_as_damaged_only_once_an_entry_could_not_be_read() {
    let mut alone = Alone::restarted(at(1, 9), &[]);
    let recovered = alone.node.recovered_replicas.get_mut(&spec().id()).unwrap();
    assert!(!recovered.held_log().is_damaged);
    recovered.damage.note(&recovered.log, at(1, 5));
    assert!(recovered.held_log().is_damaged);
}

#[test]
fn a_log_that_has_lost_its_end_is_still_incomplete_after_a_save_and_a_restart() {
    let mut alone = Alone::restarted(at(1, 9), &[]);
    alone.node.recovered_replicas.get_mut(&spec().id()).unwrap().is_incomplete = true;
    alone.node.remember_save(ms(0), spec().id());
    let written = &alone.node.recovered_replicas[&spec().id()];
    let again = Alone::starting_with(vec![stored(&written.metadata, written.log.clone(), &[])]);
    assert!(again.node.recovered_replicas[&spec().id()].held_log().is_incomplete);
}

/// Otherwise the next census could leave that host out, and the crew would be confirmed again.
#[test]
fn a_member_remembers_which_host_has_contradicted_its_crew() {
    let mut alone = Alone::empty();
    let mut welcome = welcome(alone.accept());
    welcome.crew =
        Crew { reformed: Term(2), confirmed: Term(2), gaps: vec![(at(1, 5), Term(2))], ..welcome.crew };
    assert!(alone.is_admitted_by(1, welcome));
    let remembered = [5, 6].map(|index| {
        let evidence = Box::new(evidence(&crew(at(1, 2), &[5, 6, 7]), at(1, index)));
        alone.hear(1, PeerBody::Contradiction { by: HostId(7), evidence });
        Vec::from_iter(alone.node.contradicted_by(spec().id()))
    });
    assert_eq!(remembered, [vec![], vec![HostId(7)]]);
}

/// A crew that counts as running cannot be overruled, and others give their logs up to it.
#[test]
fn a_member_that_hears_no_source_does_not_say_that_its_crew_is_running() {
    let (mut alone, _) = Alone::joined();
    alone.node.replicas.get_mut(&spec().id()).unwrap().member.start_from(at(2, 20));
    assert!(alone.node.replicas[&spec().id()].member.base().is_some());
    assert!(!answer(&mut alone).evidence.unwrap().is_running);
}

#[test]
fn a_member_that_is_contradicted_gives_up_its_identity_and_contradicts_a_running_rival_in_turn() {
    for is_running in [false, true] {
        let mut alone = Alone::empty();
        let mut welcome = welcome(alone.accept());
        welcome.crew =
            Crew { reformed: Term(2), confirmed: Term(2), gaps: vec![(at(1, 5), Term(2))], ..welcome.crew };
        assert!(alone.is_admitted_by(1, welcome));
        let evidence = Box::new(Evidence { is_running, ..evidence(&crew(at(1, 2), &[5, 6, 7]), at(1, 6)) });
        let sent = alone.hear(7, PeerBody::Contradiction { by: HostId(7), evidence });
        let told = sent.iter().filter(|it| matches!(it, PeerBody::Contradiction { .. })).count();
        assert_eq!(told, if is_running { 3 } else { 0 });
        alone.sync();
        assert!(alone.node.replicas.is_empty());
    }
}

/// A close by force may have reached only a minority, while this crew served on.
#[test]
fn a_recovered_log_gives_way_to_a_forced_close_only_by_a_crew_from_beyond_its_end() {
    let gives_way = |since| {
        let own = metadata(recovered_crew(at(1, 9), 20));
        let alone = Alone::starting_with(vec![stored(&own, outline(at(1, 3), at(1, 9)), &[])]);
        let (crew, ending) = (crew(since, &[3, 4, 5]), Some(CloseRecord::Original));
        let later = evidence(&crew, since);
        let ended = Tombstone {
            crew,
            ending,
            progress: None,
            owner: None,
            undelivered: Default::default(),
            origin: None,
            site: None,
            is_settled: true,
            is_proven: true,
            deleted_log: None,
        };
        alone.node.superseded_by(&Evidence { ended: Some(ended), ..later }, spec().id()).is_some()
    };
    assert_eq!([at(1, 9), at(1, 10)].map(gives_way), [false, true]);
}
