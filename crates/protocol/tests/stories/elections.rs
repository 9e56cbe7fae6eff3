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

/// Known issue T5: its heartbeats keep the followers from standing for up to 800 ms. Simulator seed 32002672.
#[test]
#[should_panic(expected = "one fault got the client refused")]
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

/// Known issue T5: the three members that are left all stand, and split the vote. Simulator seed 32002544.
#[test]
#[should_panic(expected = "the vote was split")]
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
