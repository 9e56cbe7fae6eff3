//! Credentials that expire, are renewed and are revoked, and peers of other versions.

mod common;

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use common::*;
use statite_net::*;

const C: HostId = HostId(3);
const DAY: Duration = Duration::from_secs(86_400);

struct World {
    key: ClusterKey,
    book: [(HostId, SocketAddr); 3],
}

impl World {
    fn new() -> Self {
        Self { key: ClusterKey::generate(), book: [A, B, C].map(|host| (host, own_address())) }
    }

    fn host(&self, host: HostId) -> Config {
        let own = self.key.issue(Identity::Host(host.into()), Some(SystemTime::now() + DAY));
        config(&self.key, own, self.book.iter().find(|it| it.0 == host).unwrap().1, &self.book)
    }

    fn token(&self, expires: SystemTime) -> Credential {
        self.key.issue(Identity::Client(grant()), Some(expires))
    }

    fn caller(&self, own: Credential) -> Config {
        config(&self.key, own, any_port(), &self.book)
    }
}

fn rejection(party: &Party) -> Option<String> {
    party.events.iter().find_map(|event| match event {
        Event::Rejected { reason, .. } => Some(reason.to_string()),
        _ => None,
    })
}

/// Calls `B` until it hears the caller or rejects it.
fn call(caller: &mut Party, host: &mut Party) -> Result<(), String> {
    let heard = host.datagrams().len();
    run([caller, host], |[caller, host]| {
        let _ = caller.endpoint.send_datagram(B, b"hello");
        host.datagrams().len() > heard || rejection(caller).is_some()
    });
    rejection(caller).map_or(Ok(()), Err)
}

#[test]
fn a_host_with_a_wrong_clock_judges_by_the_clocks_of_the_others() {
    for wrong_clock in [|| SystemTime::now() + 400 * DAY, || SystemTime::now() - 400 * DAY] {
        let world = World::new();
        let [mut a, mut c] = [A, C].map(|host| Party::new(world.host(host)));
        let mut b = Party::new(Config { shared: Shared::with_wall_clock(wrong_clock), ..world.host(B) });
        run([&mut a, &mut b, &mut c], |[_, b, _]| {
            [A, C].map(|host| b.endpoint.connect(host).is_ok() && b.endpoint.is_connected(host)) == [true; 2]
        });
        assert_eq!(rejection(&b), None);
        let mut valid = Party::new(world.caller(world.token(SystemTime::now() + DAY)));
        assert_eq!(call(&mut valid, &mut b), Ok(()));
        let mut expired = Party::new(world.caller(world.token(SystemTime::now() - DAY)));
        assert!(call(&mut expired, &mut b).unwrap_err().contains("which expired at"));
    }
}

#[test]
fn a_host_that_is_alone_with_an_early_clock_goes_by_the_time_that_it_recalls() {
    let (world, shared) = (World::new(), Shared::with_wall_clock(|| SystemTime::UNIX_EPOCH));
    shared.recall_time(SystemTime::now());
    let mut host = Party::new(Config { shared, ..world.host(B) });
    let mut expired = Party::new(world.caller(world.token(SystemTime::now() - DAY)));
    assert!(call(&mut expired, &mut host).unwrap_err().contains("which expired at"));
    assert_eq!(call(&mut Party::new(world.caller(world.token(SystemTime::now() + DAY))), &mut host), Ok(()));
}

#[test]
fn a_caller_refuses_a_host_whose_credential_has_expired() {
    let world = World::new();
    let credential = world.key.issue(Identity::Host(B.into()), Some(SystemTime::now() - DAY));
    let mut host = Party::new(Config { credential, ..world.host(B) });
    let refusal = call(&mut Party::new(world.caller(world.key.operator())), &mut host).unwrap_err();
    assert!(refusal.contains("has a credential that expired"), "{refusal}");
}

#[test]
fn a_connection_ends_with_its_credential_unless_that_is_renewed_on_it() {
    let (world, end) = (World::new(), SystemTime::now() + Duration::from_secs(8));
    let mut host = Party::new(world.host(B));
    let config = world.caller(world.token(end));
    let (shared, mut renewed) = (config.shared.clone(), Party::new(config));
    let mut lapsing = Party::new(world.caller(world.key.issue(Identity::Operator, Some(end))));
    assert_eq!((call(&mut renewed, &mut host), call(&mut lapsing, &mut host)), (Ok(()), Ok(())));

    shared.set_credential(world.token(end + DAY));
    run([&mut renewed, &mut lapsing, &mut host], |[_, lapsing, _]| rejection(lapsing).is_some());
    assert_eq!(call(&mut renewed, &mut host), Ok(()));
    assert_eq!(renewed.events, [Event::Connected(B.into())]);
}

#[test]
fn revoking_a_key_or_a_host_or_retiring_an_authority_closes_its_connections_and_no_other() {
    let (world, new) = (World::new(), ClusterKey::generate());
    let both = Trust { authorities: vec![world.key.authority(), new.authority()], ..new.authority().into() };
    let trusting = |config: Config| Config { trust: both.clone().into(), ..config };
    let (leaked, config) = (new.operator(), trusting(Config { credential: new.host(B), ..world.host(B) }));
    let (shared, book, mut host) = (config.shared.clone(), config.book.clone(), Party::new(config));
    let mut bystander = Party::new(trusting(world.caller(new.operator())));
    assert_eq!(call(&mut bystander, &mut host), Ok(()));
    for (credential, trust, why) in [
        (
            leaked.clone(),
            Trust { revoked_keys: [leaked.certificate().fingerprint].into(), ..both.clone() },
            "revoked",
        ),
        (new.host(A), Trust { revoked_hosts: [A].into(), ..both.clone() }, "revoked"),
        (world.key.operator(), new.authority().into(), "not issued by an authority"),
    ] {
        let mut caller = Party::new(trusting(world.caller(credential.clone())));
        assert_eq!(call(&mut caller, &mut host), Ok(()));
        shared.set_cluster(AddressBook::clone(&book), trust);
        run([&mut caller, &mut bystander, &mut host], |[caller, ..]| rejection(caller).is_some());
        assert!(rejection(&caller).unwrap().contains(why));
        assert!(call(&mut Party::new(trusting(world.caller(credential))), &mut host).is_err());
    }
    assert_eq!(call(&mut bystander, &mut host), Ok(()));
    assert!(!bystander.was_disconnected());
}

#[test]
fn peers_speak_their_newest_common_version_or_say_which_they_have() {
    let (world, versions) = (World::new(), |oldest, newest| Versions { oldest, newest });
    let mut host = Party::new(Config { versions: versions(3, 5), ..world.host(B) });
    let caller = |versions| Party::new(Config { versions, ..world.caller(world.key.token(grant())) });
    for (offered, spoken) in [(versions(2, 4), 4), (versions(4, 9), 5)] {
        let mut caller = caller(offered);
        assert_eq!((call(&mut caller, &mut host), caller.endpoint.version(B)), (Ok(()), Some(spoken)));
    }
    let error = call(&mut caller(versions(6, 6)), &mut host).unwrap_err();
    assert!(error.contains("speaks protocol version 3 to 5, and this build speaks 6"), "{error}");
}

#[test]
fn only_a_revocation_or_a_retired_key_is_reported_as_permanent() {
    let (world, new, unknown) = (World::new(), ClusterKey::generate(), ClusterKey::generate());
    let (revoked, retired) = (new.operator(), [world.key.authority().fingerprint()].into());
    let trust =
        Trust { revoked_keys: [revoked.certificate().fingerprint].into(), retired, ..new.authority().into() };
    let mut host =
        Party::new(Config { credential: new.host(B), trust: trust.clone().into(), ..world.host(B) });
    let expired = new.issue(Identity::Operator, Some(SystemTime::now() - DAY));
    for (own, is_permanent) in
        [(revoked, true), (world.key.operator(), true), (unknown.operator(), false), (expired, false)]
    {
        let mut caller = Party::new(Config { trust: trust.clone().into(), ..world.caller(own) });
        assert!(call(&mut caller, &mut host).is_err());
        let says_so =
            |it: &Event| matches!(it, Event::Rejected { reason: Rejection::OwnCredentialRevoked(_), .. });
        assert_eq!(caller.events.iter().any(says_so), is_permanent, "{:?}", caller.events);
    }
}

#[test]
fn a_bulk_port_that_is_held_admits_nobody_and_closes_its_connections() {
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::ZERO, |config| config.plane = Plane::Bulk);
    let shared = pair.host_config.shared.clone();
    shared.hold_bulk(true);
    let send = |caller: &mut Party| _ = caller.endpoint.send(B, Lane(0), numbered(0, 10));
    run(pair.both(), |[caller, host]| {
        send(caller);
        host.endpoint.certificates().next().is_some()
    });
    assert_eq!(pair.host.events, []);

    shared.hold_bulk(false);
    run(pair.both(), |[caller, host]| {
        send(caller);
        !host.messages(Lane(0)).is_empty()
    });
    shared.hold_bulk(true);
    run(pair.both(), |[_, host]| !host.endpoint.is_connected(A));
}

#[test]
fn a_client_is_at_a_station_only_on_a_connection_that_the_stations_key_has_signed() {
    let (world, station) = (World::new(), "farm/1".parse().unwrap());
    let (host_config, token) = (world.host(B), world.key.token(grant()));
    let mut host = Party::new(host_config.clone());
    let client = |station| Party::new(Config { station, ..world.caller(token.clone()) });
    let held_by = |host: &Party| host.endpoint.station_of(Peer::Client(grant()));
    let speak_at_station = |at_station: &mut Party, host: &mut Party| {
        call(at_station, host).unwrap();
        run([at_station, host], |[_, host]| held_by(host) == Some(station));
    };

    let mut at_station = client(Some(world.key.station(station)));
    for claim in [None, Some(token.clone()), Some(ClusterKey::generate().station(station))] {
        speak_at_station(&mut at_station, &mut host);
        let mut plain = client(claim);
        call(&mut plain, &mut host).unwrap();
        run_for([&mut plain, &mut host], Duration::from_millis(100));
        call(&mut plain, &mut host).unwrap();
        assert_eq!(held_by(&host), None);
    }

    speak_at_station(&mut at_station, &mut host);
    let revoking = Trust { revoked_stations: [station].into(), ..world.key.authority().into() };
    host_config.shared.set_cluster(AddressBook::default(), revoking);
    run([&mut host], |[host]| held_by(host).is_none());
}
