//! One fault must not get the client refused, even where a hop takes 80 ms. Hosts 0 to 2 are that far from the others.
//!
//! Whether an election is in time depends on where the fault falls between the members' timers, so each story tries
//! many instants.

use std::time::Duration;

use statite_protocol::{HostId, Notice, Term};
use statite_sky::Crossing;

use crate::stage::{Fate, Stage, is_fence};

const FAR: u64 = 80;

/// Host 0 is serving, with hot copies on the others of `crew`.
fn far_crew(crew: [usize; 3]) -> Stage {
    let mut stage = Stage::serving();
    (stage.mesh.far, stage.wanted) = (Some(FAR), crew.to_vec());
    stage.run_until("the crew has changed", |stage| stage.voters(0) == Some(crew.to_vec()));
    stage.run(1000);
    stage
}

#[track_caller]
fn expect_no_refusal(stage: &mut Stage) {
    stage.run(100);
    stage.expect_service();
    assert!(stage.refusals.is_empty(), "one fault got the client refused, after {} ms", stage.worst_wait);
}

/// Its heartbeats once kept the followers from standing for up to 800 ms. Simulator seed 32002672.
#[test]
fn a_source_that_hears_nobody_makes_way_in_time() {
    for delay in (0..400).step_by(50) {
        let mut stage = far_crew([0, 1, 3]);
        stage.run(delay);
        stage.out_of_range = vec![1];
        stage.deaf = Some(0);
        stage.intercept(|_, to, _| if to == 0 { Fate::Lose } else { Fate::Deliver });
        expect_no_refusal(&mut stage);
    }
}

/// The three members that are left once all stood, and split the vote. Simulator seed 32002544.
#[test]
fn a_source_that_dies_as_it_fences_across_a_far_hop_is_replaced_in_time() {
    for delay in (0..25).step_by(5) {
        let mut stage = Stage::serving();
        (stage.mesh.far, stage.crossing) =
            (Some(FAR), Some(Crossing { voter: Some(HostId(3)), via_site: false }));
        (stage.wanted, stage.wanted_source) = (vec![0, 4, 1], Some(4));
        stage.notice_period = Duration::from_secs(3);
        stage.run(3000 + delay);
        stage.notice_period = Duration::ZERO;
        stage.intercept(|_, _, body| if is_fence(body) { Fate::Lose } else { Fate::Deliver });
        stage.run_until("host 0 fences", |stage| stage.noticed(0, |it| matches!(it, Notice::Fencing { .. })));
        stage.kill(0);
        stage.heal();
        expect_no_refusal(&mut stage);
        let first_winner = stage.notices.iter().filter_map(|(host, notice)| match notice {
            Notice::TookOver { term, fenced_from: None } if *host != 0 => Some((*host, *term)),
            _ => None,
        });
        assert_eq!(first_winner.take(1).collect::<Vec<_>>(), [(4, Term(2))], "the vote was split");
    }
}

/// The winner has the longer log and is out of range. It once began to replace the lost voter, which takes several round
/// trips, just before the one in range reported that it could take over. Simulator seeds 32003134 and 41017464.
#[test]
fn a_winner_out_of_range_waits_for_a_far_voter_to_report_before_it_changes_the_crew() {
    for delay in (0..50).step_by(10) {
        let mut stage = far_crew([0, 1, 3]);
        stage.run(delay);
        (stage.wanted, stage.out_of_range) = (vec![0, 3, 2, 1], vec![1, 2]);
        let proposed =
            |stage: &Stage| stage.notices.iter().filter(|it| matches!(it.1, Notice::CrewProposed(_))).count();
        let before = proposed(&stage);
        stage.intercept(|from, to, _| if (from, to) == (0, 3) { Fate::Lose } else { Fate::Deliver });
        stage.run_until("a change is proposed", |stage| proposed(stage) > before);
        stage.run(5);
        stage.kill(0);
        let before = proposed(&stage);
        stage.run_until("host 1 fences", |stage| stage.noticed(1, |it| matches!(it, Notice::Fencing { .. })));
        assert_eq!(proposed(&stage), before, "the crew was changed first");
        expect_no_refusal(&mut stage);
    }
}

/// The advice had it wait for a voter that was still replaying. Simulator seed 845.
#[test]
fn a_source_that_has_set_gives_a_vote_to_the_only_hot_host_in_range() {
    let mut stage = Stage::serving();
    (stage.wanted, stage.upcoming) = (vec![1, 2], vec![3]);
    stage.run_until("host 3 is hot", |stage| stage.status(3).is_some_and(|it| it.lag.is_some()));
    stage.hosts[1].copy_stalled = true;
    stage.run(1000);
    (stage.wanted_source, stage.out_of_range) = (Some(1), vec![0, 2, 4, 5]);
    stage.run(3000);
    assert!(stage.refusals.is_empty(), "the client was refused beside a hot learner");
    stage.expect_service();
}

/// T5: only a learner is in range. An election, a swap of voters and a fence each take hops of 110 ms. Simulator seed 41053539.
#[test]
fn a_source_whose_only_neighbour_in_range_is_a_learner_is_replaced_in_time() {
    let mut stage = far_crew([0, 1, 3]);
    stage.crossing = Some(Crossing { voter: Some(HostId(4)), via_site: false });
    (stage.wanted_source, stage.notice_period) = (Some(3), Duration::from_secs(60));
    stage.run_until("host 4 is hot", |stage| stage.status(4).is_some_and(|it| it.lag.is_some()));
    stage.mesh.far = Some(110);
    stage.run(1000);
    stage.kill(0);
    (stage.wanted, stage.wanted_source, stage.crossing) = (vec![4, 1, 3], Some(4), None);
    (stage.out_of_range, stage.notice_period) = (vec![1, 2, 3, 5], Duration::ZERO);
    expect_no_refusal(&mut stage);
}
