//! An app that misbehaves ends its own session, and its hosts go on serving the others.

mod common;

use std::time::Duration;

use common::{Fleet, eventually, still_sky};
use statite_client::operator::NewSession;
use statite_client::{Grant, Options, Session};
use statite_membrane::{Assets, Bundle, Manifest};
use statite_protocol::wire::Reason;
use statite_protocol::{Ending, HostId, SiteId};

const MANIFEST: &str = "name = 'bad'\nmodule = 'bad.wasm'\nlimits = { memory_mib = 2, turn_time = '200ms' }";

fn open_session_that_runs(fleet: &mut Fleet, name: &str, on_input: &str) -> Session {
    let module = format!(
        r#"(module (memory 1) (func $deep (call $deep)) (func (export "statite_input") (param i32 i32) {on_input}))"#
    );
    let (manifest, module) = (Manifest::parse(MANIFEST).unwrap(), wat::parse_str(module).unwrap());
    let bundle = Bundle::new(&manifest, &module, &Assets::new()).unwrap();
    let id = fleet.operator.create(&NewSession::new(name, SiteId(0), bundle.bytes().clone())).unwrap().id();
    let token = fleet.key.token(Grant { session: id.0, client: 0, site: "farm".parse().unwrap() });
    Session::open(fleet.operator.cluster(), token, Options::default()).unwrap()
}

/// There are only three hosts, so every session shares all of its own with the sound one. Were the
/// fatal input to kill a host, the client would offer it to the next, and the next.
#[test]
fn an_app_that_traps_loops_recurses_or_hoards_ends_only_its_own_session() {
    let mut fleet = Fleet::start(still_sky(3));
    let mut neighbour = fleet.open_session();
    neighbour.served_by(|_| true);

    let hoard = "(loop (br_if 0 (i32.ne (memory.grow (i32.const 1)) (i32.const -1)))) unreachable";
    for (name, on_input, expected) in [
        ("traps", "unreachable", "unreachable"),
        ("loops", "(loop (br 0))", "ran for over 200ms"),
        ("recurses", "(call $deep)", "overflowed its call stack"),
        ("hoards", hoard, "out of memory"),
    ] {
        let session = open_session_that_runs(&mut fleet, name, on_input);
        session.send(&b"fatal"[..]).unwrap();
        let refusal = eventually("the client is told", || {
            session.next_event_within(Duration::from_millis(10));
            session.refusal().filter(|refusal| !refusal.can_reopen())
        });
        let has_reason =
            matches!(&refusal.reason, Reason::Ended(Ending::Trapped(why)) if why.contains(expected));
        assert!(has_reason, "the app that {name}: {refusal:?}");
        neighbour.served_by(|_| true);
    }

    assert_eq!(fleet.settled().status().crew.hosts(), [0, 1, 2].map(HostId));
    neighbour.finish();
}
