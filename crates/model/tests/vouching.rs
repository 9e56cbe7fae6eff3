use statite_model::check;
use statite_model::vouching::*;

const QUIET: Bounds = Bounds {
    turns: 1,
    messages: 1,
    fences: 0,
    elections: 0,
    closes: 0,
    rollbacks: 0,
    takeovers: 0,
    restarts: 0,
    old_disks: 0,
    empty_disks: 0,
    unmounted_disks: 0,
    additions: 0,
    revocations: 0,
};
const ROLLBACK: Bounds = Bounds { rollbacks: 1, ..QUIET };
const TAKEOVER: Bounds = Bounds { takeovers: 1, ..QUIET };

fn model(bounds: Bounds, flaws: &[Flaw]) -> VouchingModel {
    VouchingModel { bounds, holder: 0, has_early_notes: true, flaws: flaws.to_vec() }
}

#[track_caller]
fn holds(model: VouchingModel) {
    let verdict = check(model.clone(), 2);
    println!("{model:?}: {verdict}");
    assert!(verdict.holds(), "{verdict}");
}

/// It holds with any one of the flaws left out.
#[track_caller]
fn needs_rule(bounds: Bounds, flaws: &[Flaw], property: &str) {
    let verdict = check(model(bounds, flaws), 1);
    println!("{flaws:?}: {verdict}");
    assert_eq!(verdict.counterexample.map(|it| it.property), Some(property));
    for kept in flaws {
        holds(model(bounds, &Vec::from_iter(flaws.iter().copied().filter(|it| it != kept))));
    }
}

#[test]
fn a_source_hands_over_only_what_is_committed_and_only_with_its_lease() {
    let bounds = Bounds { fences: 1, elections: 1, ..QUIET };
    needs_rule(bounds, &[Flaw::HandBeforeCommit], SHOWN_IS_COMMITTED);
    needs_rule(bounds, &[Flaw::HandWithoutLease], ONE_EMITTER);
}

#[test]
fn a_vouch_says_nothing_of_a_close() {
    needs_rule(Bounds { closes: 1, ..QUIET }, &[Flaw::HandAClose], CLOSE_IS_RECORDED);
}

#[test]
fn a_station_that_refuses_is_not_late() {
    needs_rule(TAKEOVER, &[Flaw::HandAfterRefusal], REFUSAL_STOPS);
}

#[test]
fn nothing_is_shown_until_each_awaited_station_has_synced_it() {
    for flaw in [Flaw::AwaitNobody, Flaw::HandToAnyPeer, Flaw::VouchBeforeSync, Flaw::ReleaseOnOneVouch] {
        needs_rule(QUIET, &[flaw], SHOWN_IS_SYNCED);
    }
}

#[test]
fn no_station_stands_in_for_an_awaited_one() {
    needs_rule(Bounds { additions: 1, ..QUIET }, &[Flaw::CountVouches], SHOWN_IS_SYNCED);
    needs_rule(Bounds { revocations: 1, ..QUIET }, &[Flaw::ShrinkAwaited], SHOWN_IS_SYNCED);
}

#[test]
fn a_recovery_may_not_know_of_an_added_station() {
    let bounds = Bounds { additions: 1, ..ROLLBACK };
    needs_rule(bounds, &[Flaw::AwaitUnlistedStation], NO_SILENT_ROLLBACK);
}

#[test]
fn a_later_generations_mark_says_nothing_of_an_earlier_one() {
    let bounds = Bounds { old_disks: 2, ..ROLLBACK };
    needs_rule(bounds, &[Flaw::VouchAcrossGenerations], SHOWN_IS_SYNCED);
}

#[test]
fn a_station_without_its_disk_will_forget_what_it_syncs() {
    let bounds = Bounds { unmounted_disks: 1, restarts: 1, ..ROLLBACK };
    needs_rule(bounds, &[Flaw::VouchWhenNotReliedOn], NO_SILENT_ROLLBACK);
    needs_rule(bounds, &[Flaw::EarlyNoteRefills], NO_SILENT_ROLLBACK);
}

#[test]
fn the_holder_judges_by_its_own_record_even_if_it_is_not_awaited() {
    needs_rule(ROLLBACK, &[Flaw::ReleaseWhenShutOut], LOST_STAYS_LOST);
    needs_rule(Bounds { old_disks: 1, ..ROLLBACK }, &[Flaw::IgnoreDoubt], LOST_STAYS_LOST);
}

#[test]
fn a_deposed_sources_message_may_come_after_its_successors() {
    needs_rule(Bounds { fences: 1, messages: 2, ..QUIET }, &[Flaw::ReleaseOlderTerms], TERMS_RISE);
}

#[test]
fn the_source_keeps_what_it_hands_over() {
    needs_rule(QUIET, &[Flaw::ForgetWhatIsHanded], LINK_IS_OPTIONAL);
}

#[test]
fn an_early_note_must_not_pass_a_takeover() {
    needs_rule(TAKEOVER, &[Flaw::EarlyNoteWhenShutOut, Flaw::ReleaseWhenShutOut], ONE_COPY_RUNS);
    let bounds = Bounds { old_disks: 1, ..TAKEOVER };
    needs_rule(bounds, &[Flaw::EarlyNoteAfterStart, Flaw::IgnoreDoubt], ONE_COPY_RUNS);
}

#[test]
fn a_vouch_for_an_early_note_can_outlast_the_disk() {
    needs_rule(Bounds { empty_disks: 1, ..ROLLBACK }, &[Flaw::RefillBelowOffer], NO_SILENT_ROLLBACK);
    let model = model(Bounds { empty_disks: 1, ..ROLLBACK }, &[Flaw::RefillBelowOffer]);
    holds(VouchingModel { has_early_notes: false, ..model });
}

#[test]
fn the_rules_hold_while_sources_change_and_disks_fail() {
    for ending in [ROLLBACK, TAKEOVER] {
        holds(model(Bounds { fences: 1, elections: 1, turns: 2, ..ending }, &[]));
        holds(model(Bounds { old_disks: 1, empty_disks: 1, ..ending }, &[]));
        holds(model(Bounds { fences: 1, restarts: 1, ..ending }, &[]));
    }
}

#[test]
fn the_rules_hold_while_a_station_is_replaced() {
    for (ending, holder) in [(ROLLBACK, 2), (TAKEOVER, 0)] {
        holds(VouchingModel {
            holder,
            has_early_notes: false,
            ..model(Bounds { additions: 1, revocations: 1, ..ending }, &[])
        });
    }
}
