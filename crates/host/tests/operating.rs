//! What an operator can rely on, apart from sessions being right.

mod common;

use std::fs;
use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::sync::Arc;

use common::{Fleet, eventually, metric, still_sky};
use statite_admin::{Call, OperatorError};
use statite_host::archive::Archive;
use statite_host::config::Engine;
use statite_host::{Host, HostConfig, HostError, RealEnvironment};
use statite_protocol::{Entry, EntryKind, Event, HostId, Position, Recording, wire};

#[test]
fn metrics_and_health_follow_what_a_host_does() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.engine = Engine::Cranelift);
    let mut technician = fleet.open_session();
    fleet.settled();
    let (follower, [leading, following]) = fleet.within_one_term(&mut technician, |source| {
        let follower = HostId((source.0 + 1) % 3);
        (follower, [source, follower].map(|host| fleet.get(host, "/metrics")))
    });
    assert!(metric(&leading, "statite_turns_run_total") >= 200.0);
    assert_eq!(metric(&leading, r#"statite_sessions{role="source"}"#), 1.0);
    assert_eq!(metric(&following, r#"statite_sessions{role="source"}"#), 0.0);

    let documented = include_str!("../../../docs/monitoring.md");
    for name in leading.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(documented.contains(name), "{name} is not documented");
    }

    assert!(fleet.get(follower, "/health").starts_with("HTTP/1.1 200"));
    fleet.operator.drain(follower, true).unwrap();
    let health = fleet.get(follower, "/health");
    assert!(health.starts_with("HTTP/1.1 503") && health.ends_with("draining\n"), "{health}");
    technician.finish();
}

#[test]
fn health_answers_head_and_names_its_methods() {
    let fleet = Fleet::start(still_sky(3));
    let ask = |method: &str| {
        let mut stream = TcpStream::connect(fleet.host(HostId(0)).metrics_address().unwrap()).unwrap();
        stream.write_all(format!("{method} /health HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    let (head, delete) = (ask("HEAD"), ask("DELETE"));
    assert!(head.starts_with("HTTP/1.1 200") && head.ends_with("\r\n\r\n"), "{head}");
    assert!(delete.starts_with("HTTP/1.1 405") && delete.contains("allow: GET, HEAD"), "{delete}");
}

#[test]
fn health_is_served_beside_a_request_that_never_ends() {
    let fleet = Fleet::start(still_sky(3));
    let mut slow = TcpStream::connect(fleet.host(HostId(0)).metrics_address().unwrap()).unwrap();
    slow.write_all(b"GET /health HTTP/1.1\r\n").unwrap();
    assert!(fleet.get(HostId(0), "/health").ends_with("ok\n"));

    // If the host served requests one at a time, it would have timed this one out first.
    slow.set_nonblocking(true).unwrap();
    assert_eq!(slow.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_host_refuses_another_hosts_credential_or_disk() {
    let fleet = Fleet::start(still_sky(3));
    let start = |config: &HostConfig| Host::start(config, Arc::new(RealEnvironment)).err().unwrap();
    assert!(matches!(
        start(&HostConfig { id: 1, ..fleet.configs[0].clone() }),
        HostError::NotThisHost { .. }
    ));
    assert!(matches!(start(&fleet.configs[0]), HostError::Lock { .. }));
}

#[test]
fn a_host_keeps_no_bundle_that_it_could_not_run() {
    let mut fleet = Fleet::start(still_sky(3));
    let manifest = statite_reference::bundle("http://127.0.0.1:1").unwrap().manifest().clone();
    let broken = statite_membrane::Bundle::new(&manifest, b"not a module", &<_>::default()).unwrap();
    for bytes in [broken.bytes().clone(), "not a bundle".into()] {
        let answer = fleet.operator.call(HostId(0), &Call::PutBundle(bytes));
        assert!(matches!(answer, Err(OperatorError::Refused { .. })), "{answer:?}");
    }
    assert!(fleet.operator.call(HostId(0), &Call::GetBundle(broken.hash())).is_err());
}

#[test]
fn a_saved_base_and_log_replay_alike_on_every_engine() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.protocol.least_log_mib = 0);
    let mut technician =
        fleet.open_session_with(|settings| (settings.state_mib, settings.compute_us) = (1, 1.0));
    let archive = Archive::at(&fleet.directory.path().join("saved"));
    technician.work_until("a base and some log after it are saved", |_| {
        let session = fleet.operator.survey().unwrap().find("job").unwrap();
        let _ = fs::remove_dir_all(fleet.directory.path().join("saved"));
        let saved = archive.save(&mut fleet.operator, &session);
        saved.is_ok_and(|saved| {
            saved.base != Position::GENESIS && saved.through.index.beyond(saved.base.index) > 20
        })
    });

    let runs = Engine::ALL.map(|engine| archive.replay(engine).unwrap());
    for run in &runs {
        assert!(run.divergence.is_none() && run.turns > 0, "{run:?}");
        assert_eq!((run.through, run.state), (runs[0].through, runs[0].state));
    }
}

#[test]
fn a_replay_names_the_turn_that_was_tampered_with() {
    let mut fleet = Fleet::start(still_sky(3));
    let mut technician = fleet.open_session();
    technician.served_by(|_| true);
    let directory = fleet.directory.path().join("saved");
    let archive = Archive::at(&directory);
    eventually("a long enough log is saved", || {
        let session = fleet.operator.survey().unwrap().find("job").unwrap();
        let _ = fs::remove_dir_all(&directory);
        archive.save(&mut fleet.operator, &session).ok()?;
        (archive.replay(Engine::Cranelift).unwrap().turns > 150).then_some(())
    });

    // The log's first part, with one input changed.
    let log = fs::read(directory.join("turns.log")).unwrap();
    let (length, rest) = log.split_first_chunk().unwrap();
    let mut entries: Vec<Entry> = wire::decode(&rest[..u64::from_le_bytes(*length) as usize]).unwrap();
    let (mut turns, mut tampered) = (0, None);
    for entry in entries.iter_mut().filter(|entry| entry.kind == EntryKind::Turns && !entry.data.is_empty()) {
        let mut recording: Recording = wire::decode(&entry.data).unwrap();
        for (event, _) in &mut recording.turns {
            turns += 1;
            if let (Event::Input { payload, .. }, None, 100..) = (event, tampered, turns) {
                *payload = vec![0xee; payload.len()].into();
                tampered = Some((entry.position, turns));
            }
        }
        entry.data = wire::encode(&recording);
    }
    let part = wire::encode(&entries);
    let forged = [&(part.len() as u64).to_le_bytes(), &part[..]].concat();
    fs::write(directory.join("turns.log"), &forged).unwrap();
    assert!(archive.replay(Engine::Winch).unwrap_err().to_string().contains("turns.log is damaged"));

    // With hashes to match, as if the host's own log had been wrong.
    let mut summary = fs::read(directory.join("session.summary")).unwrap().split_off(32);
    let at = summary.windows(32).position(|it| it == blake3::hash(&log).as_bytes()).unwrap();
    summary[at..][..32].copy_from_slice(blake3::hash(&forged).as_bytes());
    fs::write(directory.join("session.summary"), [blake3::hash(&summary).as_bytes(), &summary[..]].concat())
        .unwrap();

    let (divergence, (position, turn)) =
        (archive.replay(Engine::Winch).unwrap().divergence.unwrap(), tampered.unwrap());
    assert_eq!(divergence.position, position);
    assert!(divergence.why.starts_with(&format!("turn {turn} ")), "{divergence}");
}

/// O550
#[test]
fn idle_hosts_of_a_cluster_that_was_never_signed_dial_nobody() {
    let mut fleet = Fleet::start(still_sky(3));
    drop(fleet.take(HostId(2)));
    let socket = eventually("its port is free", || UdpSocket::bind(fleet.configs[2].bind.live).ok());
    std::thread::sleep(std::time::Duration::from_secs(2));
    socket.set_nonblocking(true).unwrap();
    // The stations do call it.
    while let Ok((_, caller)) = socket.recv_from(&mut [0]) {
        assert!(fleet.configs.iter().all(|host| host.bind.live != caller), "{caller} is a host");
    }
}
