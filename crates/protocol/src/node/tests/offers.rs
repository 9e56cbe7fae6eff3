use crate::context::Host;
use crate::fixtures::ms;
use crate::node::offers::{Offers, Purpose};
use crate::{HostId, MemberId, Needs, SessionId, Settings};

const ONE: SessionId = SessionId([1; 16]);
const OTHER: SessionId = SessionId([2; 16]);

fn offers<const N: usize>(purposes: [Purpose; N]) -> (Offers, Host, [MemberId; N]) {
    let (mut offers, mut host) = (Offers::default(), Host::new(HostId(0), Settings::default(), 0));
    let members = purposes.map(|purpose| offers.make(ms(0), &mut host, purpose, Needs::default()));
    (offers, host, members)
}

/// A host that could hold a second replica could be counted by two recoveries.
#[test]
fn joining_a_crew_withdraws_every_offer_for_that_session_and_no_other() {
    use Purpose::{Founding, Joining, Reforming};
    let (mut offers, _, members) = offers([Founding, Joining(ONE), Reforming(ONE), Founding, Joining(OTHER)]);
    offers.take(members[0], ONE);
    assert_eq!(members.map(|it| offers.purpose(it).is_some()), [false, false, false, true, true]);
}

#[test]
fn an_offer_to_join_lapses_four_seconds_after_it_was_last_repeated() {
    let (mut offers, _, [_, joining]) = offers([Purpose::Reforming(ONE), Purpose::Joining(ONE)]);
    assert_eq!(offers.renew(ms(0), OTHER), None);
    assert_eq!(
        [3999, 7998, 11_998].map(|now| offers.renew(ms(now), ONE)),
        [Some(joining), Some(joining), None]
    );
}

#[test]
fn an_offer_that_has_lapsed_holds_no_room_and_is_dropped_when_the_next_is_made() {
    let (mut offers, mut host, [first]) = offers([Purpose::Joining(ONE)]);
    assert_eq!([3999, 4000].map(|now| offers.promised(ms(now)).count()), [1, 0]);
    let is_kept = |now| {
        offers.make(ms(now), &mut host, Purpose::Founding, Needs::default());
        offers.purpose(first).is_some()
    };
    assert_eq!([3999, 4000].map(is_kept), [true, false]);
}

#[test]
fn only_a_reservation_for_founding_can_be_extended() {
    let (mut offers, _, members) = offers([Purpose::Founding, Purpose::Joining(ONE)]);
    assert_eq!(members.map(|it| offers.extend(ms(20_000), it)), [true, false]);
    assert_eq!([49_999, 50_000].map(|now| offers.promised(ms(now)).count()), [1, 0]);
}

#[test]
fn a_flood_of_probes_spoils_no_later_offer() {
    let (mut offers, mut host, []) = offers([]);
    let mut make = |purpose| offers.make(ms(0), &mut host, purpose, Needs::default());
    (0..100_000).for_each(|_| _ = make(Purpose::Reforming(ONE)));
    let later = [Purpose::Reforming(OTHER), Purpose::Joining(OTHER), Purpose::Founding].map(make);
    assert_eq!(later.map(|it| offers.purpose(it).is_some()), [true; 3]);
}
