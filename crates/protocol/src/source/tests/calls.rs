//! When an effect may be called, and which answer counts for it.

use super::*;
use crate::source::effects::Answered;

/// Two effects are committed, and neither has been answered.
fn with_effects() -> (Harness, Effects) {
    let mut it = Harness::new();
    for _ in 0..2 {
        it.ledger.then(Step::Effect(Effect { path: "/".into(), body: Bytes::new() }.into()));
    }
    (it, Effects::after(Seq(0)))
}

/// Each call is made on a new host, whose own record of open calls would otherwise hold it back too.
fn called(it: &mut Harness, effects: &mut Effects) -> Option<Seq> {
    it.host = Harness::new().host;
    effects.issue(&mut it.host.at(ms(0), SessionId::default()), Term(1), Time::NEVER, &it.ledger);
    it.actions().into_iter().find_map(|action| match action {
        Action::Call { call: Call::Effect { number, .. }, .. } => Some(number),
        _ => None,
    })
}

#[test]
fn nothing_is_called_between_a_rejection_and_the_commit_of_its_note() {
    let (it, effects) = &mut with_effects();
    assert_eq!(called(it, effects), Some(Seq(1)));
    let rejection = ServiceAnswer::Effect { number: Seq(1), status: 400, body: Bytes::new() };
    let Some(Answered::Rejection(note)) = effects.on_answer(ms(0), rejection) else { panic!("no rejection") };
    assert_eq!((effects.take_logged(&it.ledger), called(it, effects)), (None, None));
    it.ledger.noting(note);
    assert!(effects.take_logged(&it.ledger).is_some());
    assert_eq!(called(it, effects), Some(Seq(2)));
}

#[test]
fn nothing_is_called_during_a_call_of_this_pipeline_or_an_earlier_one() {
    let (it, effects) = &mut with_effects();
    assert!(!effects.is_calling() && called(it, effects).is_some());
    assert!(effects.is_calling() && called(it, effects).is_none());
    let mut later = Effects::after(Seq(0));
    later.await_call();
    assert_eq!(called(it, &mut later), None);
}

#[test]
fn a_cut_or_substitute_answer_counts_only_for_its_own_effect() {
    let kinds: [fn(Seq) -> ServiceAnswer; 2] = [
        |number| ServiceAnswer::Cut { number, status: 200, body: Bytes::new() },
        |number| ServiceAnswer::Substitute { number, status: 400, body: Bytes::new() },
    ];
    for answer in kinds {
        let logged = [4, 5, 6].map(|it| Effects::after(Seq(4)).on_answer(ms(0), answer(Seq(it))).is_some());
        assert_eq!(logged, [false, true, false]);
    }
}
