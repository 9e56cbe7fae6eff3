//! Who may use the link between a site's stations.

mod common;

use std::time::Duration;

use common::*;
use statite_net::*;

fn station(name: &str) -> StationId {
    name.parse().unwrap()
}

fn end(key: &ClusterKey, own: Credential) -> Party {
    Party::new(Config { is_site_link: true, ..config(key, own, any_port(), &[]) })
}

fn call(caller: &mut Party, name: &str, callee: &Party) {
    caller.endpoint.call_station(station(name), callee.endpoint.local_address());
}

fn exchange(one: &mut Party, other: &mut Party) {
    run([one, other], |[one, other]| {
        let _ = one.endpoint.send_datagram(Peer::Station(station("farm/2")), b"from 1");
        let _ = other.endpoint.send_datagram(Peer::Station(station("farm/1")), b"from 2");
        one.datagrams().contains(&"from 2".into()) && other.datagrams().contains(&"from 1".into())
    });
}

#[test]
fn two_stations_connect_whether_one_calls_or_both_do() {
    let key = ClusterKey::generate();
    for do_both_call in [false, true] {
        let [mut one, mut other] = ["farm/1", "farm/2"].map(|it| end(&key, key.station(station(it))));
        call(&mut one, "farm/2", &other);
        if do_both_call {
            call(&mut other, "farm/1", &one);
        }
        exchange(&mut one, &mut other);
    }
}

#[test]
fn a_station_that_calls_again_after_a_crash_replaces_its_old_connection() {
    let key = ClusterKey::generate();
    let [mut one, mut crashed, mut other] =
        ["farm/1", "farm/2", "farm/2"].map(|it| end(&key, key.station(station(it))));
    call(&mut crashed, "farm/1", &one);
    exchange(&mut one, &mut crashed);
    // A call within a second would be taken for one that was made at the same time.
    run_for([&mut one], Duration::from_millis(1100));
    one.events.clear();
    call(&mut other, "farm/1", &one);
    exchange(&mut one, &mut other);
}

#[test]
fn nobody_else_gets_in_whichever_end_calls() {
    let (key, foreign) = (ClusterKey::generate(), ClusterKey::generate());
    let strangers = [
        key.station(station("north/2")),
        key.station(station("farm/1")),
        key.station(station("farm/3")),
        foreign.station(station("farm/2")),
        key.token(grant()),
        key.host(A),
        key.operator(),
    ];
    for stranger in strangers {
        let trust = Trust { revoked_stations: [station("farm/3")].into(), ..key.authority().into() };
        let own = config(&key, key.station(station("farm/1")), any_port(), &[]);
        let mut own = Party::new(Config { is_site_link: true, trust: trust.into(), ..own });
        let mut stranger = end(&key, stranger);
        call(&mut stranger, "farm/1", &own);
        ["farm/2", "farm/3"].into_iter().for_each(|name| call(&mut own, name, &stranger));
        run_for([&mut own, &mut stranger], Duration::from_millis(300));
        assert_eq!(own.events, [], "{} got in", stranger.endpoint.certificate().identity);
    }
}

#[test]
fn a_station_that_is_revoked_loses_its_open_link() {
    let key = ClusterKey::generate();
    let [mut one, mut other] = ["farm/1", "farm/2"].map(|it| end(&key, key.station(station(it))));
    call(&mut one, "farm/2", &other);
    exchange(&mut one, &mut other);
    let trust = Trust { revoked_stations: [station("farm/2")].into(), ..key.authority().into() };
    one.endpoint.shared().set_cluster(AddressBook::default(), trust);
    one.endpoint.flush();
    assert_eq!(one.endpoint.peers().count(), 0);
}
