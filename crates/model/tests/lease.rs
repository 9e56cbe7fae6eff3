use stateright::Model;
use statite_model::check;
use statite_model::lease::{Flaw, LeaseModel, Step};

const ONE_CREW: LeaseModel = LeaseModel {
    last_term: 5,
    lengths: [&[1, 3]; 2],
    elects_at_once: true,
    swaps_a_voter: false,
    flaw: None,
};
const A_SWAP: LeaseModel =
    LeaseModel { last_term: 3, lengths: [&[2], &[1]], swaps_a_voter: true, ..ONE_CREW };

fn holds(model: LeaseModel) {
    let verdict = check(model, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

fn breaks(model: LeaseModel, flaws: &[Flaw]) {
    for &flaw in flaws {
        let verdict = check(LeaseModel { flaw: Some(flaw), ..model }, 2);
        assert!(verdict.counterexample.is_some(), "{flaw:?} went unnoticed: {verdict}");
        println!("{flaw:?}: {verdict}");
    }
}

#[test]
fn leases_leave_one_emitter_through_elections_and_fences() {
    holds(ONE_CREW);
    holds(LeaseModel { lengths: [&[3]; 2], elects_at_once: false, ..ONE_CREW });
}

#[test]
fn and_through_the_swap_of_a_voter() {
    holds(A_SWAP);
}

#[test]
fn every_rule_of_the_lease_is_needed() {
    use Flaw::*;
    breaks(ONE_CREW, &[IgnoreVotersPromise, IgnoreOwnPromise, ShortenPromise, LengthenEarly, CapTheWait]);
    breaks(ONE_CREW, &[FenceDropsWait, LeaseFromArrival, FenceWithoutPromise, EmitAfterFence]);
}

/// For flaws that a search takes minutes to find. Member 2 leads at first.
fn breaks_in(flaw: Flaw, run: &[&[Step]]) {
    let has_two_emitters = |flaw| {
        let model = LeaseModel { flaw, last_term: 5, ..A_SWAP };
        let mut steps = run.concat().into_iter();
        let last = steps.try_fold(model.init_states()[0], |world, step| model.next_state(&world, step));
        last.is_some_and(|world| !(model.properties()[0].condition)(&model, &world))
    };
    assert_eq!([None, Some(flaw)].map(has_two_emitters), [false, true], "{flaw:?}");
}

#[test]
fn so_is_every_rule_of_a_swap() {
    use Step::*;
    breaks(A_SWAP, &[Flaw::LeaseFromOneHalf]);
    let [short, long] = [1, 2].map(|length| move |leader, follower| Renew { leader, follower, length });
    let newcomer_wins = [Elect { by: 3, voters: 0b0001 }, Tick, short(3, 0)];

    let change = [ProposeCrew(1), short(1, 0), CommitCrew(1)];
    let start = [long(2, 1), Elect { by: 1, voters: 0b0001 }];
    breaks_in(Flaw::ChangeWhileWaiting, &[&start, &change, &change, &[short(1, 3)], &newcomer_wins]);

    let joint = [ProposeCrew(2), long(2, 0), CommitCrew(2), ProposeCrew(2), long(2, 0), long(2, 1)];
    let fence = |by, to| [Fence { by, to, length: 1 }, TakeFence(to)];
    let elect = [Elect { by: 0, voters: 0b0010 }];
    breaks_in(
        Flaw::VoteDropsWait,
        &[&joint, &elect, &fence(0, 1), &fence(1, 0), &[short(0, 3)], &newcomer_wins],
    );
}
