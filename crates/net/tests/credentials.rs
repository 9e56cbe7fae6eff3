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
        // A host is admitted only from its own address.
        let start = || Party::new(trusting(Config { credential: credential.clone(), ..world.host(A) }));
        let mut caller = start();
        assert_eq!(call(&mut caller, &mut host), Ok(()));
        shared.set_cluster(AddressBook::clone(&book), trust);
        run([&mut caller, &mut bystander, &mut host], |[caller, ..]| rejection(caller).is_some());
        assert!(rejection(&caller).unwrap().contains(why));
        drop(caller);
        assert!(call(&mut start(), &mut host).is_err());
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

fn shared_by(world: &World, own: Credential) -> Party {
    Party::new(Config { is_shared: true, ..world.caller(own) })
}

/// As `call`, for one of the tokens of a shared endpoint.
fn call_as(slot: Slot, caller: &mut Party, host: &mut Party) -> Result<(), Rejection> {
    run_for([caller, host], Duration::from_millis(20));
    let rejection = |party: &Party| {
        party.events.iter().find_map(|event| match event {
            Event::Token { slot: of, event: TokenEvent::Rejected(why), .. } if *of == slot => {
                Some(why.clone())
            }
            _ => None,
        })
    };
    (caller.events, host.events) = Default::default();
    run([caller, host], |[caller, host]| {
        let _ = caller.endpoint.send_datagram_as(slot, B, b"hello");
        !host.datagrams().is_empty() || rejection(caller).is_some()
    });
    rejection(caller).map_or(Ok(()), Err)
}

#[test]
fn a_client_is_at_a_station_only_on_a_connection_that_the_stations_key_has_signed() {
    let (world, station) = (World::new(), "farm/1".parse().unwrap());
    let (host_config, token) = (world.host(B), world.key.token(grant()));
    let mut host = Party::new(host_config.clone());
    let held_by = |host: &Party| host.endpoint.station_of(Peer::Client(grant()));

    for claim in [token.clone(), world.key.operator(), ClusterKey::generate().station(station)] {
        let mut pretender = shared_by(&world, claim);
        let slot = pretender.endpoint.add_token(token.clone());
        run([&mut pretender, &mut host], |[pretender, _]| {
            let _ = pretender.endpoint.send_datagram_as(slot, B, b"hello");
            pretender.was_disconnected() || rejection(pretender).is_some()
        });
        assert!(host.datagrams().is_empty());
    }

    let mut shared = shared_by(&world, world.key.station(station));
    let (slot, mut plain) = (shared.endpoint.add_token(token.clone()), Party::new(world.caller(token)));
    for _ in 0..2 {
        run_for([&mut shared, &mut host], Duration::from_millis(20));
        call(&mut plain, &mut host).unwrap();
        assert_eq!(held_by(&host), None);
        call_as(slot, &mut shared, &mut host).unwrap();
        assert_eq!(held_by(&host), Some(station));
    }
    let revoking = Trust { revoked_stations: [station].into(), ..world.key.authority().into() };
    host_config.shared.set_cluster(AddressBook::default(), revoking);
    run([&mut host], |[host]| held_by(host).is_none());
}

#[test]
fn each_token_on_a_shared_connection_is_judged_by_itself() {
    let world = World::new();
    let host_config = world.host(B);
    let mut host = Party::new(host_config.clone());
    let mut shared = shared_by(&world, world.key.station("farm/1".parse().unwrap()));
    let bystander = shared.endpoint.add_token(world.key.token(Grant { client: 9, ..grant() }));
    let forged = shared.endpoint.add_token(ClusterKey::generate().token(grant()));
    assert!(matches!(call_as(forged, &mut shared, &mut host), Err(Rejection::OwnCredential(_))));

    let lasting = world.token(SystemTime::now() + DAY);
    let slot = shared.endpoint.add_token(lasting.clone());
    call_as(slot, &mut shared, &mut host).unwrap();
    assert!(
        matches!(host.events.last(), Some(Event::Datagram { from, .. }) if *from == Peer::Client(grant()))
    );
    shared.endpoint.renew_token(slot, world.token(SystemTime::now() + Duration::from_secs(2)));
    run([&mut shared, &mut host], |[_, host]| host.was_disconnected());
    assert!(call_as(slot, &mut shared, &mut host).unwrap_err().to_string().contains("which expired at"));
    shared.endpoint.renew_token(slot, lasting.clone());
    call_as(slot, &mut shared, &mut host).unwrap();

    let revoked_keys = [lasting.certificate().fingerprint].into();
    host_config
        .shared
        .set_cluster(AddressBook::default(), Trust { revoked_keys, ..world.key.authority().into() });
    assert!(matches!(call_as(slot, &mut shared, &mut host), Err(Rejection::OwnCredentialRevoked(_))));
    call_as(bystander, &mut shared, &mut host).unwrap();
    shared.endpoint.remove_token(bystander);
    run([&mut shared, &mut host], |[_, host]| host.was_disconnected());
    assert_eq!(host.endpoint.connections(), 1);
}

#[test]
fn a_token_of_the_api_is_accepted_on_every_kind_of_connection_until_the_api_is_revoked() {
    let (world, end) = (World::new(), SystemTime::now() + DAY);
    // The longest of each, since a proof must fit in one packet.
    let api = world.key.renew(&world.key.issue(Identity::Api, None), None);
    let site = "Île d'Yeu.Noirmoutier, 31 long".parse().unwrap();
    let token = |end| api.next_token(Grant { client: u32::MAX, site, ..grant() }, &[].into(), end).unwrap();
    let (host_config, config) = (world.host(B), world.caller(token(end)));
    let (mut host, mut plain) = (Party::new(host_config.clone()), Party::new(config.clone()));
    assert_eq!(call(&mut plain, &mut host), Ok(()));
    let renewal = token(end + DAY);
    assert!(renewal.certificate().bytes().len() < 1000);
    config.shared.set_credential(renewal.clone());
    run([&mut plain, &mut host], |[_, host]| {
        host.endpoint.certificates().any(|it| it == renewal.certificate())
    });

    let mut shared = shared_by(&world, world.key.station(StationId { site, number: 1 }));
    let slot = shared.endpoint.add_token(token(end));
    call_as(slot, &mut shared, &mut host).unwrap();

    let trust =
        Trust { revoked_keys: [api.certificate().fingerprint].into(), ..world.key.authority().into() };
    host_config.shared.set_cluster(AddressBook::default(), trust);
    run([&mut plain, &mut shared, &mut host], |[plain, ..]| rejection(plain).is_some());
    assert!(rejection(&plain).unwrap().contains("revoked"));
    assert!(matches!(call_as(slot, &mut shared, &mut host), Err(Rejection::OwnCredentialRevoked(_))));
    assert!(call(&mut Party::new(world.caller(api)), &mut host).unwrap_err().contains("revoked"));
}
