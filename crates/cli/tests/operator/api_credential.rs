//! What hosts and stations allow to whoever holds the API's credential, with no server in between.

use std::time::{Duration, SystemTime};

use statite_admin::{BEYOND_THE_API, Call, Operator, StationCall, Topic};
use statite_client::{Cluster, Credential, Grant, Options, Session, read_secret};
use statite_protocol::wire::{Request, Wanted};
use statite_protocol::{End, Facts, Index, Position, Saving, SessionSpec, Upgrade};

use crate::fleet::{Fleet, eventually};
use crate::probe::Client;
use crate::service::Service;

#[test]
fn the_credential_of_the_api_issues_tokens_until_it_is_revoked_and_is_no_operators() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    fleet.text("keys api --out api.credential");
    let credential: Credential = read_secret(&fleet.path("api.credential")).unwrap();
    let cluster = Cluster::load(&fleet.path("cluster.toml")).unwrap();
    let mut api = Operator::new(&cluster, credential.clone(), None).unwrap();
    let mut found = None;
    eventually("the API finds the session", || {
        found = api.find("job").ok();
        found.is_some()
    });
    let found = found.unwrap();
    let (session, host, site, bundle) =
        (found.id(), found.holders[0].0, found.status().site, found.status().bundle);

    let (name, args, ancestors) = <_>::default();
    let founders = [found.status().crew.voters[0]; 3];
    let unlisted = SessionSpec {
        name,
        site,
        bundle,
        args,
        founders,
        ancestors,
        kept_id: None,
        first_version: statite_protocol::ProtocolVersion::SEVEN,
    };
    let requests = [
        Request::Close { session, force: true },
        Request::Discard(session),
        Request::Drain(true),
        Request::Move { session, to: None },
        Request::Resume { session, resume: <_>::default() },
        Request::Upgrade { session, upgrade: Upgrade { number: 1, bundle } },
        Request::LogSaving { session, saving: Saving::Unwanted },
        Request::LogSaving { session, saving: Saving::Through(Index(u64::MAX)) },
        Request::Found(unlisted),
    ];
    for call in requests.map(Call::Node).into_iter().chain([
        Call::PutBundle(vec![0; 1 << 20].into()),
        Call::PutBundle(vec![0; 100].into()),
        Call::ReadLog { session, from: Index(1) },
        Call::ReadBase { session, base: Position::GENESIS, offset: 0 },
        Call::Feed { topic: Topic::Notices, session: None, after: None },
        Call::PutConfiguration(cluster.configuration.offer()),
        Call::AnnounceRetirement,
        Call::Station("farm/1".parse().unwrap(), StationCall::SpreadConfiguration),
    ]) {
        eventually("the host refuses", || {
            api.call(host, &call).unwrap_err().to_string().contains(BEYOND_THE_API)
        });
    }
    for end in [End::Closed, End::Discarded] {
        assert!(!api.record(site, session, Facts { end, ..Facts::default() }).has_any_answer());
    }
    eventually("the session is open at its stations", || {
        api.read_records(Wanted::Open).get(session).is_some_and(|it| it.end == End::Open)
    });
    assert!(
        fleet.failure(2, "status --credential api.credential").contains("needs an operator's credential")
    );

    let grant = Grant { session: session.0, client: 0, site, cell: found.cell };
    let token =
        credential.next_token(grant, &[].into(), SystemTime::now() + Duration::from_secs(3600)).unwrap();
    let client = Client(Session::open(&cluster, token, Options::default()).unwrap());
    assert_eq!(client.ask(".").count, 1);
    eventually("the revocation is confirmed", || {
        fleet.output("cluster revoke credential api.credential").0 == Some(0)
    });
    eventually("the API is refused", || {
        api.call(host, &Call::HostInfo).is_err_and(|it| it.to_string().contains("revoked"))
    });
    eventually("its token is refused", || client.0.refusal().is_some());
    assert_eq!(fleet.client("job", 1).ask(".").count, 2);
}
