//! An app that misbehaves fails its own input and at worst suspends its own session, and its hosts go on serving the others.

mod common;

use std::time::Duration;

use common::{Fleet, eventually, still_sky};
use statite_admin::NewSession;
use statite_client::{Grant, Options, Session};
use statite_membrane::{Assets, Bundle, Engine, Manifest};
use statite_protocol::wire::Reason;
use statite_protocol::{ClientEvent, HostId, Notice, Position, Seq, SiteId};

fn manifest(limits: &str) -> Manifest {
    Manifest::parse(&format!("name = 'bad'\nmodule = 'bad.wasm'\ncapabilities.assets = 'assets'\n{limits}"))
        .unwrap()
}

fn open_session_that_runs(fleet: &mut Fleet, name: &str, on_input: &str) -> Session {
    open_session_with(fleet, name, "limits = { memory_mib = 2, turn_time = '200ms' }", on_input)
}

fn open_session_with(fleet: &mut Fleet, name: &str, limits: &str, on_input: &str) -> Session {
    let module = format!(
        r#"(module (import "statite_v1" "asset_read" (func $read (param i32 i32 i32 i32 i32) (result i32)))
            (memory 1) (func $deep (call $deep)) (func (export "statite_input") (param i32 i32) {on_input}))"#
    );
    let (manifest, module) = (manifest(limits), wat::parse_str(module).unwrap());
    let bundle = Bundle::new(&manifest, &module, &Assets::new()).unwrap();
    let id = fleet.operator.create(&NewSession::new(name, SiteId(0), bundle.bytes().clone())).unwrap().id();
    let token = fleet.key.token(Grant {
        session: id.0,
        client: 0,
        site: "farm".parse().unwrap(),
        cell: <_>::default(),
    });
    Session::open(fleet.operator.cluster(), token, Options::default()).unwrap()
}

/// There are only three hosts, so every session shares all of its hosts with the healthy one. If the fatal
/// input killed a host, the client would resend it to each of the others in turn.
#[test]
fn an_app_that_traps_loops_recurses_or_hoards_stops_only_its_own_session() {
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
        let mut failed = Vec::new();
        (0..4).for_each(|_| _ = session.send(&b"fatal"[..]).unwrap());
        let refusal = eventually("the client is told", || {
            if let Some(ClientEvent::Failed(input)) = session.next_event_within(Duration::from_millis(10)) {
                assert!(input.why.contains(expected), "the app that {name}: {input:?}");
                failed.push(input.number);
            }
            session
                .refusal()
                .filter(|refusal| failed.len() == 3 && matches!(refusal.reason, Reason::Suspended(_)))
        });
        let has_reason = matches!(&refusal.reason, Reason::Suspended(why) if why.contains(expected));
        assert!(has_reason, "the app that {name}: {refusal:?}");
        assert_eq!((failed, refusal.saved_through), ([1, 2, 3].map(Seq).into(), Seq(3)));
        neighbour.served_by(|_| true);
    }

    assert_eq!(fleet.settled().status().crew.hosts(), [0, 1, 2].map(HostId));
    neighbour.finish();
}

/// The operator's commands refuse such a module. Here it is put on the hosts all the same.
#[test]
fn a_module_that_crashes_the_compiler_stops_no_host_and_is_not_compiled_again_after_a_restart() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.engine = Engine::Cranelift);
    let mut neighbour = fleet.open_session();
    neighbour.served_by(|_| true);

    let globals = "(global funcref (ref.func 0))".repeat(70_000);
    let module = format!(r#"(module (memory 1) {globals} (func (export "statite_input") (param i32 i32)))"#);
    let manifest = manifest("");
    let bundle = Bundle::new(&manifest, &wat::parse_str(module).unwrap(), &Assets::new()).unwrap();
    // No host can run its start, so the creation need not succeed.
    let _ = fleet.operator.create(&NewSession::new("poison", SiteId(0), bundle.bytes().clone()));
    let failures = |fleet: &Fleet| -> Vec<String> {
        let notices = std::mem::take(&mut *fleet.watcher.notices.lock());
        let why = |(host, notice)| match notice {
            Notice::CopyFailed(why) if host == HostId(0) && why.contains("cannot compile") => Some(why),
            _ => None,
        };
        notices.into_iter().filter_map(why).collect()
    };
    neighbour.work_until("host 0 has failed to compile it", |_| !failures(&fleet).is_empty());

    fleet.settled();
    drop(fleet.take(HostId(0)));
    failures(&fleet);
    fleet.boot(HostId(0));
    let again = eventually("host 0 builds a copy again", || failures(&fleet).into_iter().next());
    assert!(again.contains("has tried it lately"), "{again}");
    neighbour.served_by(|_| true);
    neighbour.finish();
}

fn version(number: u32) -> Bundle {
    let manifest = "name = 'slow'\nmodule = 'slow.wasm'\ncapabilities = { clock = true, timers = true }\nlimits.turn_time = '300s'";
    let module = format!(
        r#"(module (import "statite_v1" "timer_set" (func $set (param i64 i64) (result i32)))
            (memory 1) (global i32 (i32.const {number})) (func (export "statite_export"))
            (func (export "statite_import") (param i32) (drop (call $set (i64.const 1) (i64.const 0))))
            (func (export "statite_timer") (param i64) (loop (br 0))))"#
    );
    Bundle::new(&Manifest::parse(manifest).unwrap(), &wat::parse_str(module).unwrap(), &Assets::new())
        .unwrap()
}

/// An upgrade makes every member save a base, and the new version at once begins a turn that outlasts the test.
#[test]
fn one_sessions_long_turn_does_not_keep_its_host_from_saving_anothers_base() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.engine = Engine::Winch);
    let mut neighbour = fleet.open_session();
    let [slow, other] = ["slow", "other"].map(|name| {
        fleet.operator.create(&NewSession::new(name, SiteId(0), version(1).bytes().clone())).unwrap().id()
    });
    let mut quiet = version(2).manifest().clone();
    quiet.limits.turn_time = Duration::from_millis(10);
    let quiet = Bundle::new(&quiet, version(2).module(), &Assets::new()).unwrap();
    for (session, next) in [(slow, version(2)), (other, quiet)] {
        fleet.operator.upgrade(session, next.bytes(), common::TIMEOUT).unwrap();
        neighbour.served_by(|_| true);
    }
    neighbour.work_until("every host has saved a base of the other session", |_| {
        let held = fleet.operator.survey().unwrap().find("other").unwrap().holders;
        held.iter().filter(|(_, it)| it.base.is_some_and(|base| base > Position::GENESIS)).count() == 3
    });
    neighbour.finish();
}

/// Grows by 160 MiB on each input. A host needs twice an app's memory, to cut a base from it.
fn open_grower(fleet: &mut Fleet) -> Session {
    open_session_with(fleet, "grows", "limits.memory_mib = 4096", "(drop (memory.grow (i32.const 2560)))")
}

/// Sends an input, and returns why it failed if it did.
fn failure_of_an_input(session: &Session) -> Option<String> {
    let (number, mut why) = (session.send(&b"grow"[..]).unwrap(), None);
    eventually("the input is acknowledged", || {
        match session.next_event_within(Duration::from_millis(10))? {
            ClientEvent::Failed(input) => why.replace(input.why).and(None),
            ClientEvent::Acknowledged(through) => (through >= number).then_some(()),
            _ => None,
        }
    });
    why
}

#[test]
fn growth_that_no_host_can_afford_fails_its_input() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.limits.memory_mib = Some(512));
    let mut neighbour = fleet.open_session();
    let grower = open_grower(&mut fleet);
    assert_eq!(failure_of_an_input(&grower), None);
    let why = failure_of_an_input(&grower).expect("the hosts let the app grow beyond their limit");
    assert!(why.contains("cannot spare 321 MiB"), "{why}");
    neighbour.served_by(|_| true);
    neighbour.finish();
}

/// The fleet checks at the end that no copy has diverged.
#[test]
fn a_host_that_cannot_afford_what_its_source_could_gives_up_its_copy() {
    let mut fleet =
        Fleet::start_with(still_sky(3), |config| config.limits.memory_mib = (config.id == 2).then_some(128));
    let mut neighbour = fleet.open_session();
    let grower = open_grower(&mut fleet);
    assert_eq!(failure_of_an_input(&grower), None);
    neighbour.work_until("the small host has given up", |_| {
        fleet.has_noticed(
            |notice| matches!(notice, Notice::CopyFailed(why) if why.contains("cannot spare 161 MiB")),
        )
    });
    assert_eq!(failure_of_an_input(&grower), None);
    neighbour.served_by(|_| true);
    neighbour.finish();
}

/// The turn has neither a loop nor a call of its own, and would take many seconds.
#[test]
fn a_turn_of_long_host_calls_fails_at_its_time_limit() {
    let mut fleet = Fleet::start(still_sky(3));
    let mut neighbour = fleet.open_session();
    let read =
        "(drop (call $read (i32.const 0) (i32.const 0x4000000) (i32.const 0) (i32.const 0) (i32.const 0)))";
    let on_input = format!("(drop (memory.grow (i32.const 1023))) {}", read.repeat(2000));
    let session = open_session_with(&mut fleet, "reads", "limits.turn_time = '100ms'", &on_input);
    let why = failure_of_an_input(&session).expect("the turn ran to its end");
    assert!(why.contains("ran for over 100ms"), "{why}");
    neighbour.served_by(|_| true);
    neighbour.finish();
}
