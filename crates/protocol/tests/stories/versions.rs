//! When a session takes up the cluster's new version of the protocol, and whom it then keeps out.

use statite_protocol::next_version::{EIGHT, as_build};
use statite_protocol::wire::{self, MemberMessage, PeerBody};
use statite_protocol::{EntryKind, HostId, Input, ProtocolVersion, Recording, StationInput, Time};

use crate::stage::{Fate, Stage};

const SEVEN: ProtocolVersion = ProtocolVersion::SEVEN;

/// Every host runs build 8, in a cluster that is still at version 7.
fn with_new_builds(story: impl FnOnce(&mut Stage)) {
    as_build(EIGHT, || story(&mut Stage::serving()));
}

fn tell(stage: &mut Stage, hosts: &[usize], stations: &[usize]) {
    hosts.iter().for_each(|&host| stage.hosts[host].inbox.push_back(Input::ClusterVersion(EIGHT)));
    for &station in stations {
        stage.stations[station].process.handle(Time::ZERO, StationInput::ClusterVersion(EIGHT));
    }
}

fn version(stage: &mut Stage) -> Option<ProtocolVersion> {
    let source = stage.source()?;
    Some(stage.status(source)?.crew.version)
}

fn raise(stage: &mut Stage) {
    tell(stage, &[0, 1, 2], &[0, 1]);
    stage.run_until("the session is raised", |stage| version(stage) == Some(EIGHT));
    stage.run(1000);
}

fn build_7_reads_log_of(stage: &Stage, host: usize) -> bool {
    let entries = stage.hosts[host].disk.entries.iter();
    let mut turns = entries.filter(|it| it.kind == EntryKind::Turns && !it.data.is_empty());
    as_build(SEVEN, || turns.all(|it| wire::decode::<Recording>(&it.data).is_ok()))
}

fn build_7_starts_on(stage: &Stage, host: usize) -> Result<(), String> {
    let stored = stage.hosts[host].disk.stored(stage.spec.id());
    as_build(SEVEN, || stored[0].check(HostId(host as u32)))
}

fn is_new(body: &PeerBody) -> bool {
    matches!(body, PeerBody::Member { message: MemberMessage::ReportWithVersion(_), .. })
}

#[test]
fn nothing_new_is_sent_or_stored_while_any_voter_or_station_has_yet_to_hear() {
    let all_but_one: [(&[usize], &[usize]); 5] =
        [(&[1, 2], &[0, 1]), (&[0, 2], &[0, 1]), (&[0, 1], &[0, 1]), (&[0, 1, 2], &[0]), (&[0, 1, 2], &[1])];
    for (hosts, stations) in all_but_one {
        with_new_builds(|stage| {
            stage.intercept(|_, _, body| {
                assert!(!is_new(body), "{body:?}");
                Fate::Deliver
            });
            tell(stage, hosts, stations);
            stage.run(4000);
            assert_eq!(version(stage), Some(SEVEN), "with {hosts:?} and {stations:?}");
            assert!(
                (0..3)
                    .all(|host| build_7_reads_log_of(stage, host) && build_7_starts_on(stage, host).is_ok())
            );

            stage.heal();
            raise(stage);
            assert!(!build_7_reads_log_of(stage, 1));
            stage.expect_service();
        });
    }
}

#[test]
fn a_learner_that_has_yet_to_hear_holds_it_up_too() {
    with_new_builds(|stage| {
        stage.add_lasting_learner(3);
        tell(stage, &[0, 1, 2], &[0, 1]);
        stage.run(3000);
        assert_eq!(version(stage), Some(SEVEN));
        tell(stage, &[3], &[]);
        stage.run_until("the session is raised", |stage| version(stage) == Some(EIGHT));
    });
}

#[test]
fn nothing_new_is_used_between_the_proposal_and_its_commit() {
    with_new_builds(|stage| {
        tell(stage, &[0, 1, 2], &[]);
        stage.run(200);
        stage.stall_followers(true);
        tell(stage, &[], &[0, 1]);
        stage.intercept(|_, _, body| {
            assert!(!is_new(body), "{body:?}");
            Fate::Deliver
        });
        stage.run_until("it is proposed", |stage| build_7_starts_on(stage, 0).is_err());
        stage.run(300);
        assert!(version(stage) == Some(SEVEN) && build_7_reads_log_of(stage, 0));
    });
}

#[test]
fn the_version_outlasts_an_election_and_a_recovery_by_hosts_that_have_forgotten_it() {
    with_new_builds(|stage| {
        raise(stage);
        stage.restart_source();
        stage.expect_service();
        assert_eq!(version(stage), Some(EIGHT));
        stage.run(3000);
        stage.cut_power();
        stage.expect_service();
        assert_eq!(version(stage), Some(EIGHT));
    });
}

#[test]
fn an_outdated_host_is_no_member_of_a_raised_session_until_it_is_upgraded() {
    with_new_builds(|stage| {
        raise(stage);
        stage.kill(3);
        as_build(SEVEN, || stage.start(3));
        stage.wanted = vec![0, 3, 1];
        stage.run(3000);
        assert!(stage.status(3).is_none() && stage.hosts[3].disk.entries.is_empty());
        stage.expect_service();

        stage.kill(3);
        stage.start(3);
        stage.run_until("it votes", |stage| stage.voters(0).is_some_and(|it| it.contains(&3)));
    });
}

#[test]
fn a_host_that_accepted_just_before_the_raise_does_not_join_if_it_is_outdated() {
    with_new_builds(|stage| {
        stage.kill(3);
        as_build(SEVEN, || stage.start(3));
        tell(stage, &[0, 1, 2], &[0]);
        stage.run(1100);
        stage.intercept(
            |_, _, body| if matches!(body, PeerBody::Accept(_)) { Fate::Hold } else { Fate::Deliver },
        );
        stage.wanted = vec![0, 3, 1];
        stage.run_until("it has accepted", |stage| stage.holds_a_message());
        tell(stage, &[], &[1]);
        stage.run_until("the session is raised", |stage| version(stage) == Some(EIGHT));
        stage.heal();
        stage.release();
        stage.run_until("it is listed", |stage| {
            stage.status(0).is_some_and(|it| !it.crew.learners.is_empty())
        });
        stage.run(2000);
        assert!(stage.status(3).is_none() && stage.hosts[3].disk.entries.is_empty());
        stage.expect_service();
    });
}

#[test]
fn the_earlier_build_does_not_start_on_a_raised_sessions_disk() {
    with_new_builds(|stage| {
        raise(stage);
        let problem = build_7_starts_on(stage, 2).unwrap_err();
        assert!(problem.contains("raised to protocol version 8"), "{problem}");
    });
}
