use statite_model::check;
use statite_model::vouching::*;

fn holds(story: Story, restarts: u8) {
    let verdict = check(VouchingModel { story, restarts, flaw: None }, 2);
    println!("{story:?}: {verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn a_station_releases_nothing_that_a_recovery_could_lose_unseen() {
    holds(Story::Recovery, 2);
}

#[test]
fn a_station_releases_nothing_that_undoes_a_close() {
    holds(Story::ForcedClose, 2);
    holds(Story::Close, 2);
}

#[test]
fn a_station_releases_no_term_after_a_later_one() {
    holds(Story::Takeover, 2);
}

#[test]
fn stations_can_be_added_and_revoked_while_messages_are_held() {
    holds(Story::Replacement, 0);
}

#[test]
fn every_rule_of_vouching_is_needed() {
    for (flaw, story, restarts, property) in [
        (Flaw::SendsWithNobodyAwaited, Story::Recovery, 0, AWAITED_HAVE_SYNCED),
        (Flaw::SendsAfterARefusal, Story::Recovery, 0, REFUSAL_STOPS_THE_SOURCE),
        (Flaw::SendsAClose, Story::Close, 0, SHOWN_CLOSE_IS_RECORDED),
        (Flaw::VouchesBeforeTheSync, Story::Recovery, 0, AWAITED_HAVE_SYNCED),
        (Flaw::VouchesForAnyGeneration, Story::Recovery, 2, AWAITED_HAVE_SYNCED),
        (Flaw::VouchesInDoubt, Story::Recovery, 1, LOST_HISTORY_IS_OVER),
        (Flaw::ReleasesOnOneWord, Story::Recovery, 0, AWAITED_HAVE_SYNCED),
        (Flaw::ReleasesWhileShutOut, Story::Recovery, 0, LOST_HISTORY_IS_OVER),
        (Flaw::StopsAwaitingARevokedStation, Story::Replacement, 0, AWAITED_HAVE_SYNCED),
        (Flaw::KeepsOlderTerms, Story::Takeover, 0, TERMS_RISE),
    ] {
        let verdict = check(VouchingModel { story, restarts, flaw: Some(flaw) }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(property), "{flaw:?}");
    }
}
