//! What a crew does about another history of its session.

use statite_protocol::wire::{PeerBody, PeerMessage, Response, Resume};
use statite_protocol::{Crew, EntryKind, Evidence, HostId, Input, Notice, Position, Term};

use crate::stage::Stage;

fn recovered() -> Stage {
    let mut stage = Stage::serving();
    stage.cut_power();
    stage.expect_service();
    stage.run(1000);
    stage
}

fn crew(stage: &mut Stage) -> Crew {
    let source = stage.source().unwrap();
    stage.status(source).unwrap().crew
}

fn tell_from_outside(stage: &mut Stage, host: usize, body: PeerBody) {
    let message = PeerMessage { session: stage.spec.id(), body };
    stage.hosts[host].inbox.push_back(Input::Peer { from: HostId(5), message });
}

#[test]
fn a_loss_that_is_accepted_after_the_confirmation_is_logged_once_and_only_if_an_operator_says_so() {
    let mut stage = recovered();
    let before = crew(&mut stage);
    let [plain, accepted, again] = [false, true, true].map(|accept_loss| {
        assert_eq!(stage.resume(Resume { accept_loss, ..Resume::default() }), Response::Done);
        stage.run(500);
        crew(&mut stage)
    });
    assert_eq!((&plain, accepted.loss_accepted), (&before, before.reformed));
    assert_eq!(again, accepted);
    stage.expect_service();
}

#[test]
fn a_crew_that_was_never_recovered_has_no_loss_to_accept() {
    let mut stage = Stage::serving();
    let before = crew(&mut stage);
    stage.resume(Resume { accept_loss: true, ..Resume::default() });
    stage.run(500);
    assert_eq!(crew(&mut stage), before);
}

/// A host takes up only a crew that is newer than its own log.
#[test]
fn a_crew_moves_beyond_the_term_of_a_log_that_was_given_up() {
    let mut stage = recovered();
    let given_up = Term(crew(&mut stage).since.term.0 + 1000);
    for _ in 0..30 {
        (0..3).for_each(|host| tell_from_outside(&mut stage, host, PeerBody::GivenUp(given_up)));
        stage.run(100);
    }
    assert!(crew(&mut stage).since.term > given_up);
    stage.expect_service();
}

/// The followers could otherwise elect one of themselves, and serve on.
#[test]
fn a_source_that_alone_is_shown_a_lost_commit_stops_its_whole_crew() {
    let mut stage = recovered();
    let (source, (end, _)) = (stage.source().unwrap(), crew(&mut stage).gaps[0]);
    let lost = Position { index: end.index.next(), ..end };
    let evidence = Box::new(Evidence {
        crew: Crew {
            gaps: Vec::new(),
            reformed: Term(0),
            confirmed: Term(0),
            since: lost,
            ..crew(&mut stage)
        },
        committed: lost,
        least_end: lost,
        is_running: false,
        ended: None,
    });
    stage.notices.clear();
    tell_from_outside(&mut stage, source, PeerBody::Contradiction { by: HostId(5), evidence });
    stage.run(50);
    assert!((0..3).all(|host| stage.noticed(host, |notice| *notice == Notice::Sealed)));
}

#[test]
fn an_accepted_loss_is_one_change_of_crew_however_long_its_commit_takes() {
    let mut stage = recovered();
    let source = stage.source().unwrap();
    let changes = |stage: &Stage| {
        stage.hosts[source].disk.entries.iter().filter(|it| it.kind == EntryKind::Crew).count()
    };
    stage.resume(Resume { accept_loss: true, ..Resume::default() });
    (0..3).for_each(|host| stage.hosts[host].disk_stalled = host != source);
    let before = changes(&stage);
    stage.run(200);
    assert_eq!(changes(&stage), before + 1);
}
