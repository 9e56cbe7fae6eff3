use super::{Alone, metadata, stored, welcome};
use crate::fixtures::{at, crew, members, ms, outline, recovered_crew, spec};
use crate::member::ReplicaMetadata;
use crate::wire::{self, CloseRecord, PeerBody, Request, Response, Tombstone, Trace};
use crate::{Action, Crew, Owner, Progress, Seq, SessionId, Stored, Term};

/// A closed session's last voters decide who restores it. Two sets of them could each choose a copy.
#[test]
fn a_closed_sessions_tombstone_keeps_the_newest_crew_that_its_host_has_seen() {
    let (mut alone, member) = Alone::joined();
    let older = crew(at(1, 2), &[1, 2, 4]);
    let tombstone = Tombstone {
        crew: older,
        ending: Some(CloseRecord::Original),
        progress: None,
        owner: None,
        undelivered: Default::default(),
        origin: None,
        site: None,
        is_settled: true,
        is_proven: true,
        deleted_log: None,
    };
    alone.hear(1, PeerBody::Release { member, tombstone: Box::new(tombstone), is_in_doubt: false });
    alone.sync();

    match alone.node.operate(ms(0), Request::Inspect(spec().id())) {
        Response::Trace(Trace::Retired(kept)) => assert_eq!(kept.crew.since, at(2, 20)),
        other => panic!("{other:?}"),
    }
}

fn tombstone(since: u64, ending: Option<CloseRecord>) -> Tombstone {
    Tombstone {
        crew: crew(at(1, since), &[0, 1, 2]),
        ending,
        progress: ending.map(|_| Progress::default()),
        owner: None,
        undelivered: Default::default(),
        origin: None,
        site: None,
        is_settled: true,
        is_proven: true,
        deleted_log: None,
    }
}

fn retired(session: SessionId, tombstone: &Tombstone) -> Stored {
    Stored::Retired { session, tombstone: wire::encode(tombstone) }
}

#[test]
fn another_hosts_tombstone_is_taken_only_by_one_that_holds_no_data_no_close_and_no_later_crew() {
    let closed = tombstone(5, Some(CloseRecord::Original));
    let takes = |mut alone: Alone, sent: &Tombstone| {
        alone.hear(1, PeerBody::Tombstone(Box::new(sent.clone())));
        alone.node.tombstones.get(&spec().id()).is_some_and(Tombstone::is_copy)
    };
    let with = |own| Alone::starting_with(vec![retired(spec().id(), &own)]);
    assert_eq!([4, 5, 6].map(|since| takes(with(tombstone(since, None)), &closed)), [true, true, false]);
    assert!(!takes(with(closed.clone()), &closed), "its own has a vote on the next owner");
    assert!(!takes(Alone::restarted(at(1, 9), &[]), &closed));
    assert!(!takes(Alone::empty(), &Tombstone { crew: crew(at(1, 5), &[]), ..closed }));
}

#[test]
fn a_sweep_names_every_closed_session_to_the_other_voters_however_many_there_are() {
    let closed = tombstone(5, Some(CloseRecord::Original));
    let mut alone = Alone::starting_with((0..70).map(|n| retired(SessionId([n; 16]), &closed)).collect());
    let mut named = Vec::new();
    for now in [1000, 2000] {
        alone.now = now;
        alone.sync();
        named.extend(alone.actions.iter().filter_map(|action| match action {
            Action::Send { to, message } if message.body == PeerBody::HaveTombstone => {
                Some((message.session.0[0], to.0))
            }
            _ => None,
        }));
    }
    assert_eq!(named, Vec::from_iter((0..70).flat_map(|n| [(n, 1), (n, 2)])));
}

#[test]
fn a_closed_copy_is_among_the_callers_of_its_origin_and_of_no_other_session() {
    let (origin, copy) = (SessionId([1; 16]), SessionId([2; 16]));
    let closed = Tombstone { origin: Some(origin), ..tombstone(5, Some(CloseRecord::Original)) };
    let alone = Alone::starting_with(vec![retired(copy, &closed)]);
    let callers = |of| Vec::from_iter(alone.node.callers(ms(0), of).iter().map(|it| it.session));
    assert_eq!([origin, copy].map(callers), [vec![copy], vec![]]);
}

#[test]
fn a_released_host_that_alone_knows_of_a_save_is_needed_until_an_unconfirmed_crew_knows_too() {
    let mut saved = metadata(crew(at(1, 2), &[0, 1, 2]));
    saved.bounds.has_unlogged_save = true;
    let mut alone = Alone::starting_with(vec![stored(&saved, outline(at(1, 3), at(1, 9)), &[])]);
    let crew = Crew { voters: members(&[1, 2, 3]), ..recovered_crew(at(1, 9), 9) };
    alone.answer_probes_as(crew.voters[0], &crew);
    let tombstone = Box::new(Tombstone { crew, ..tombstone(0, None) });
    let is_released = [1, 2].map(|keeper| {
        alone.hear(keeper, PeerBody::SaveKept);
        alone.hear(
            1,
            PeerBody::Release { member: saved.member, tombstone: tombstone.clone(), is_in_doubt: false },
        );
        alone.node.recovered_replicas[&spec().id()].is_released
    });
    assert_eq!(is_released, [false, true]);
}

#[test]
fn a_host_that_has_read_a_close_from_the_log_keeps_that_unless_it_is_told_as_much() {
    let whole = |effects| Tombstone {
        progress: Some(Progress { effects: Seq(effects), ..Progress::default() }),
        ..tombstone(5, Some(CloseRecord::Original))
    };
    let kept = |told: Tombstone| {
        let read = ReplicaMetadata { tombstone: Some(whole(1)), ..metadata(crew(at(1, 2), &[0, 1, 2])) };
        let mut alone = Alone::starting_with(vec![stored(&read, outline(at(1, 3), at(1, 9)), &[])]);
        alone.node.retire(ms(0), spec().id(), told);
        alone.node.tombstones[&spec().id()].clone()
    };
    assert_eq!(kept(Tombstone { progress: None, ..whole(2) }), whole(1));
    assert_eq!(kept(whole(2)), whole(2));
}

#[test]
fn the_newest_owner_is_sought_among_one_states_copies_and_an_owners_own_record_comes_first() {
    let id = |number| SessionId([number; 16]);
    let closed = |session, origin, epoch, owner| {
        let (origin, owner) = (Some(id(origin)), Some(Owner { epoch, session: id(owner) }));
        retired(id(session), &Tombstone { origin, owner, ..tombstone(5, Some(CloseRecord::Original)) })
    };
    let held = vec![closed(2, 1, 1, 2), closed(3, 1, 2, 3), closed(4, 1, 2, 3), closed(5, 9, 7, 5)];
    let newest = Alone::starting_with(held).node.newest_owner(id(1));
    assert_eq!(newest, Some((id(3), Owner { epoch: 2, session: id(3) })));
}

#[test]
fn a_member_says_that_it_keeps_a_former_ones_save_only_once_that_is_on_its_disk() {
    let mut alone = Alone::empty();
    let mut unconfirmed = welcome(alone.accept());
    unconfirmed.crew.reformed = Term(2);
    assert!(alone.is_admitted_by(1, unconfirmed));
    let says_so = |alone: &mut Alone, from| alone.hear(from, PeerBody::Saved).contains(&PeerBody::SaveKept);
    assert!(!says_so(&mut alone, 7));
    alone.sync();
    assert!(says_so(&mut alone, 7) && !says_so(&mut alone, 2));
}

#[test]
fn a_host_says_that_it_remembers_a_save_only_if_it_holds_the_session_and_has_that_synced_at_once() {
    assert!(matches!(Alone::empty().node.remember_save(ms(0), spec().id()), Response::Refused(_)));
    let (mut alone, _) = Alone::joined();
    alone.sync();
    assert_eq!(alone.node.remember_save(ms(0), spec().id()), Response::Pending);
    alone.hear(1, PeerBody::HaveTombstone);
    assert!(
        alone
            .actions
            .iter()
            .any(|it| matches!(it, Action::Write { longest_delay, .. } if longest_delay.is_zero()))
    );
}

/// Only the totals show that a close was committed, and what a save of the session must hold.
#[test]
fn a_member_that_has_recorded_a_close_keeps_its_totals_when_it_is_told_less() {
    let (mut alone, _) = Alone::joined();
    let (session, whole) = (spec().id(), tombstone(5, Some(CloseRecord::Original)));
    let consensus = &mut alone.node.replicas.get_mut(&session).unwrap().member.consensus;
    consensus.record_closed(&mut alone.node.host.at(ms(0), session), whole.clone());
    alone.node.retire(ms(0), session, Tombstone { progress: None, ..whole });
    assert!(alone.node.tombstones[&session].progress.is_some());
}

#[test]
fn a_log_that_reaches_the_end_that_it_once_had_is_whole() {
    let is_incomplete = [9, 10].map(|index| {
        let mut own = metadata(crew(at(1, 2), &[0, 1, 2]));
        own.bounds.whole_from = at(1, index);
        let alone = Alone::starting_with(vec![stored(&own, outline(at(1, 3), at(1, 9)), &[])]);
        alone.node.recovered_replicas[&spec().id()].held_log().is_incomplete
    });
    assert_eq!(is_incomplete, [false, true]);
}

#[test]
fn a_close_that_left_nothing_to_deliver_needs_no_recovery() {
    let undelivered = crate::Undelivered::of(&crate::Clients::default());
    let closed = Some(Tombstone { undelivered, ..tombstone(5, Some(CloseRecord::Original)) });
    let own = ReplicaMetadata { tombstone: closed, ..metadata(crew(at(1, 2), &[0, 1, 2])) };
    let mut alone = Alone::starting_with(vec![stored(&own, outline(at(1, 3), at(1, 9)), &[])]);
    alone.sync();
    assert!(alone.node.tombstones.contains_key(&spec().id()));
}

fn forced(since: u64, voters: &[u32]) -> Tombstone {
    Tombstone::forced(crew(at(1, since), voters), None, Some(&spec()))
}

#[test]
fn a_forced_close_is_proven_only_by_most_voters_of_the_latest_crew() {
    let mut alone = Alone::starting_with(vec![retired(spec().id(), &forced(5, &[0, 1, 2]))]);
    let is_proven = [1, 3].map(|from| {
        alone.hear(from, PeerBody::Tombstone(Box::new(forced(9, &[1, 3, 4]))));
        !alone.node.tombstones[&spec().id()].is_unproven()
    });
    assert_eq!(is_proven, [false, true]);
}

#[test]
fn tombstones_of_hosts_that_were_left_behind_make_no_copy() {
    let mut alone = Alone::empty();
    let shown = [(2, forced(9, &[2, 3, 4])), (1, forced(5, &[1, 2, 3])), (3, forced(5, &[1, 2, 3]))];
    let copied = shown.map(|(from, tombstone)| {
        alone.hear(from, PeerBody::Tombstone(Box::new(tombstone)));
        alone.node.tombstones.get(&spec().id()).map(|it| it.crew.since)
    });
    assert_eq!(copied, [None, None, Some(at(1, 9))]);
}
