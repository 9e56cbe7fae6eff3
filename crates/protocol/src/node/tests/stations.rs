use super::*;
use crate::wire::{FromStation, HostRequest};
use crate::wire::{Poll, Tombstone};
use crate::{SessionId, StationId};

#[test]
fn a_stations_answer_is_relayed_only_to_a_host_that_has_lately_asked_it_about_that_session() {
    let station = |number| StationId { site: spec().site, number };
    let is_relayed = |number, session, now| {
        let mut alone = Alone::empty();
        alone.hear(1, PeerBody::ToStation(station(1), HostRequest::Read.into()));
        alone.now = now;
        let message = FromStation::Record { session, report: Box::default() };
        !alone.handle(Input::Station { from: station(number), message }).is_empty()
    };
    assert!(is_relayed(1, spec().id(), 1999));
    assert!(!is_relayed(1, spec().id(), 2000) && !is_relayed(2, spec().id(), 0));
    assert!(!is_relayed(1, SessionId([255; 16]), 0));
}

#[test]
fn a_station_is_told_of_no_close_at_another_site() {
    let is_told = |site| {
        let mut alone = Alone::empty();
        let tombstone = Tombstone::forced(crate::Crew::founding(&spec()), None, Some(&spec()));
        alone.node.retire(ms(0), spec().id(), tombstone);
        let to = HostId(0).into();
        let (unheard, missing, discarded) = Default::default();
        let poll =
            Poll { to, list_from: Some(SessionId::default()), unheard, missing, discarded, sample: None };
        let message = FromStation::Poll(poll.into());
        alone.handle(Input::Station { from: StationId { site, number: 1 }, message });
        format!("{:?}", alone.actions).contains("Closed")
    };
    assert!(is_told(spec().site) && !is_told("elsewhere".to_owned().try_into().unwrap()));
}

/// O1362.
#[test]
fn a_station_ends_only_the_clients_of_its_own_site() {
    let is_refused = |site| {
        let (mut alone, session, to) = (Alone::empty(), spec().id(), HostId(0).into());
        let (list_from, unheard, missing, sample) = Default::default();
        let poll = Poll { to, list_from, unheard, missing, discarded: vec![session], sample };
        alone.handle(Input::Station {
            from: StationId { site, number: 1 },
            message: FromStation::Poll(poll.into()),
        });
        let (client, message) = (crate::ClientId(0), crate::wire::ClientMessage::Hello(<_>::default()));
        alone.handle(Input::Client { site: spec().site, session, client, message });
        format!("{:?}", alone.actions).contains("Discarded")
    };
    assert!(is_refused(spec().site) && !is_refused("elsewhere".parse().unwrap()));
}
