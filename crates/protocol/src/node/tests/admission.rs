use std::sync::Arc;

use super::{Alone, invite, metadata, stored, welcome};
use crate::fixtures::{at, crew, member, ms, outline, recovered_crew, restarted, spec};
use crate::wire::{MemberMessage, PeerBody, PeerMessage, Request, Response, Welcome};
use crate::{
    Ancestor, Crew, HostId, Index, Input, Limits, MemberId, Needs, Position, Seq, SessionSpec, Term, Ticket,
};

/// Which of these reservations a host with `limits` makes, one after another.
fn reserves<const N: usize>(limits: Limits, needs: [(f32, u64); N]) -> [bool; N] {
    let mut node = Alone::empty().node;
    node.host.settings.limits = limits;
    needs.map(|(cores, state_bytes)| {
        matches!(
            node.operate(ms(0), Request::Reserve(Needs { cores, state_bytes, ..Needs::default() })),
            Response::Reserved(_)
        )
    })
}

#[test]
fn a_host_promises_sessions_up_to_each_of_its_limits_and_no_further() {
    let none = Limits::default();
    let fits = [true, true, false];
    assert_eq!(reserves(Limits { cores: 2.0, ..none }, [(1.5, 0), (0.5, 0), (0.25, 0)]), fits);
    let sizes = [20, 20, 20, 20, 20, 1].map(|bytes| (0.0, bytes));
    assert_eq!(reserves(Limits { memory_bytes: 125, ..none }, sizes), [true, true, true, true, true, false]);
    let disk_bytes = 2 * (100 << 20) + 2 * (100 << 20);
    assert_eq!(reserves(Limits { disk_bytes, ..none }, [(0.0, 60 << 20), (0.0, 40 << 20), (0.0, 1)]), fits);
    assert_eq!(reserves(Limits { base_disk_bytes: 200, ..none }, [(0.0, 60), (0.0, 40), (0.0, 1)]), fits);
    assert_eq!(reserves(Limits { log_disk_bytes: 64 << 20, ..none }, [(0.0, 1); 3]), fits);
}

/// Its copy would be refused the memory, however often it was built.
#[test]
fn a_host_declines_a_session_from_which_it_could_not_cut_a_base() {
    let limits = Limits { memory_bytes: 100, ..Limits::default() };
    assert_eq!(reserves(limits, [(0.0, 51), (0.0, 50), (0.0, 1)]), [false, true, false]);
    assert_eq!(reserves(limits, [(0.0, 40), (0.0, 20), (0.0, 1)]), [true, true, false]);
}

#[test]
fn a_busy_host_counts_on_one_base_for_each_session_and_a_log_of_half_its_state() {
    const STATE: u64 = 256 << 20;
    let (bases, logs, none) = ((24 + 2) * STATE, 24 * 2 * (STATE / 2), Limits::default());
    let fits: [bool; 25] = std::array::from_fn(|n| n < 24);
    assert_eq!(reserves(Limits { base_disk_bytes: bases, ..none }, [(0.0, STATE); 25]), fits);
    assert_eq!(reserves(Limits { log_disk_bytes: logs, ..none }, [(0.0, STATE); 25]), fits);
    assert_eq!(reserves(Limits { disk_bytes: bases + logs, ..none }, [(0.0, STATE); 25]), fits);
}

#[test]
fn a_host_that_is_short_of_something_declines() {
    let mut alone = Alone::empty();
    alone.node.set_disk_failing(true);
    assert_eq!(alone.hear(1, invite(crew(at(1, 1), &[1, 2, 3]))), [PeerBody::Decline]);
}

/// Two votes on one host would make one disk a majority.
#[test]
fn a_session_is_founded_only_on_three_hosts_and_under_a_reserved_identity() {
    let mut alone = Alone::empty();
    let joining = alone.accept();
    let me = alone.reserve();
    let mut founds = |founders| {
        alone.node.operate(ms(0), Request::Found(SessionSpec { founders, ..spec() })) == Response::Done
    };
    assert!(!founds([me, member(1), restarted(1)]));
    assert!(!founds([joining, member(1), member(2)]));
    assert!(founds([me, member(1), member(2)]) && founds([me, member(1), member(2)]));
    assert!(!founds([me, member(1), member(3)]), "an identity is used once");
}

#[test]
fn a_host_founds_no_session_whose_arguments_outgrow_a_payload() {
    let founds = |bytes| {
        let mut alone = Alone::empty();
        let (founders, args) = ([alone.reserve(), member(1), member(2)], vec![0; bytes].into());
        alone.node.operate(ms(0), Request::Found(SessionSpec { founders, args, ..spec() })) == Response::Done
    };
    assert_eq!([crate::MAX_PAYLOAD, crate::MAX_PAYLOAD + 1].map(founds), [true, false]);
}

#[test]
fn only_the_first_founder_stands_without_waiting_for_a_timeout() {
    let stands = |place| {
        let mut alone = Alone::empty();
        let mut founders = [1, 2, 3].map(member);
        founders[place] = alone.reserve();
        alone.node.operate(ms(0), Request::Found(SessionSpec { founders, ..spec() }));
        alone.sync();
        alone.now = 25;
        !alone.handle(Input::Synced(Ticket(u64::MAX))).is_empty()
    };
    assert_eq!([0, 1, 2].map(stands), [true, false, false]);
}

/// Its log does not continue from a fresh instance, so without that base it could never run.
#[test]
fn only_a_restored_sessions_founder_starts_with_a_base() {
    let bases = |ancestors| {
        let mut alone = Alone::empty();
        let spec = SessionSpec { founders: [alone.reserve(), member(1), member(2)], ancestors, ..spec() };
        alone.node.operate(ms(0), Request::Found(spec.clone()));
        alone
            .node
            .replicas
            .remove(&spec.id())
            .unwrap()
            .member
            .into_parts(&mut alone.node.host.at(ms(0), spec.id()))
            .0
    };
    let ancestor = Ancestor { session: spec().id(), effects: Seq(0), term: crate::Term(1) };
    assert_eq!([bases(vec![ancestor]), bases(vec![])], [vec![Position::RESTORED], vec![]]);
}

#[test]
fn a_member_gives_up_its_identity_only_for_a_newer_crew_without_it_and_with_its_log_synced() {
    let (mut alone, me) = Alone::joined();
    let without = |since| invite(crew(since, &[1, 2, 3]));
    assert_eq!(alone.hear(1, without(at(2, 21))), []);
    alone.sync();
    assert_eq!(alone.hear(1, without(at(2, 19))), []);
    assert_eq!(alone.hear(1, invite(Crew { since: at(2, 21), ..welcome(me).crew })), []);
    assert!(matches!(alone.hear(1, without(at(2, 21)))[..], [PeerBody::Accept(new)] if new != me));
    assert!(alone.node.replicas.is_empty());
}

/// Joining would overwrite what may be the only copy of acknowledged inputs.
#[test]
fn a_host_that_holds_more_than_was_recovered_declines_until_an_operator_accepts_the_loss() {
    let declines = |recovered_end, accepted| {
        let crew = Crew { loss_accepted: Term(accepted), ..recovered_crew(recovered_end, 9) };
        Alone::restarted(at(1, 9), &[]).hear(1, invite(crew)) == [PeerBody::Decline]
    };
    assert!(declines(at(1, 1), 0) && declines(at(1, 8), 0), "its last entry may have been committed");
    assert!(!declines(at(1, 1), 9) && !declines(at(1, 9), 0));
}

/// Simulator seeds 9404750 and 30031859, in which such a host was never released.
#[test]
fn a_replica_in_a_recovery_that_wrote_nothing_is_not_mistaken_for_lost_entries() {
    let declines = |confirmed, end, bases: &[Position]| {
        let own = Crew { confirmed: Term(confirmed), ..recovered_crew(at(1, 9), 5) };
        let mut alone = Alone::starting_with(vec![stored(&metadata(own), outline(at(1, 3), end), bases)]);
        alone.hear(1, invite(recovered_crew(at(1, 9), 9))) == [PeerBody::Decline]
    };
    assert!(
        !declines(0, at(1, 9), &[]) && !declines(0, at(1, 9), &[at(1, 10)]) && declines(5, at(5, 12), &[])
    );
}

#[test]
fn a_welcome_admits_only_an_identity_that_was_offered_in_a_sound_crew_of_that_session() {
    let me = Alone::empty().accept();
    let good = welcome(me);
    let with = |crew| Welcome { crew, ..good.clone() };
    let other = Arc::new(SessionSpec { name: "other".into(), ..spec() });
    for bad in [
        welcome(restarted(0)),
        with(Crew { learners: Vec::new(), ..good.crew.clone() }),
        with(Crew { voters: Vec::new(), ..good.crew.clone() }),
        with(Crew { since: at(0, 20), ..good.crew.clone() }),
        Welcome { start: at(0, 20), ..good.clone() },
        Welcome { spec: other.clone(), ..good.clone() },
    ] {
        let mut alone = Alone::empty();
        assert_eq!(alone.accept(), me);
        assert!(!alone.is_admitted_by(1, bad.clone()), "{bad:?}");
        assert!(alone.is_admitted_by(1, good.clone()));
    }

    let mut alone = Alone::empty();
    alone.accept();
    let body = PeerBody::Welcome(Box::new(Welcome { spec: other.clone(), ..good }));
    alone.handle(Input::Peer { from: HostId(1), message: PeerMessage { session: other.id(), body } });
    assert!(alone.node.replicas.is_empty(), "the offer was for another session");
}

#[test]
fn a_welcome_that_is_older_than_the_log_on_disk_is_ignored() {
    let admits = |end| {
        let mut alone = Alone::restarted(end, &[]);
        let me = alone.accept();
        alone.is_admitted_by(1, welcome(me))
    };
    assert_eq!([at(2, 19), at(2, 20), at(3, 10)].map(admits), [true, true, false]);
}

#[test]
fn a_log_on_disk_is_kept_if_the_crews_log_can_continue_it() {
    let begins = |last, bases: &[_]| {
        let mut alone = Alone::restarted(at(1, last), bases);
        let me = alone.accept();
        assert!(alone.is_admitted_by(1, welcome(me)));
        alone.node.replicas[&spec().id()].member.consensus.log().outline.start.index
    };
    assert_eq!([begins(5, &[at(1, 3)]), begins(4, &[at(1, 3)])], [Index(3), Index(20)]);
    assert_eq!([begins(20, &[]), begins(19, &[])], [Index(3), Index(20)], "it has no base to replay from");
}

/// A recovery goes ahead once every host has said so, since each holds only one replica.
#[test]
fn a_host_tells_a_recovery_that_it_has_joined_only_if_it_has_joined_that_crew() {
    let mut alone = Alone::empty();
    let me = alone.accept();
    let mut told = |from, member: MemberId, reformed| {
        let crew = Crew { reformed: Term(reformed), ..welcome(member).crew };
        match alone.hear(from, PeerBody::Welcome(Box::new(Welcome { crew, ..welcome(member) })))[..] {
            [PeerBody::Member { to, message: MemberMessage::Joined, .. }] => Some(to),
            [] => None,
            ref other => panic!("{other:?}"),
        }
    };
    assert_eq!([told(2, me, 2), told(2, me, 2)], [Some(member(2)); 2]);
    assert_eq!([told(2, restarted(0), 2), told(2, me, 1), told(4, me, 2)], [None; 3]);
}

#[test]
fn a_host_tells_sources_that_it_has_no_room_for_as_long_as_it_drains() {
    let mut alone = Alone::empty();
    alone.handle(Input::Trial(crate::Speed::REFERENCE, crate::Cores::UNLIMITED));
    for drains in [false, true, false] {
        alone.node.operate(ms(0), Request::Drain(drains));
        let [PeerBody::Speed(report)] = &alone.hear(1, PeerBody::AskSpeed)[..] else { panic!("no report") };
        assert_eq!(report.room == crate::Room::NONE, drains);
    }
}
