use statite_model::check;
use statite_model::words::*;

const MODEL: WordsModel = WordsModel { restarts: 4, flaw: None };

#[test]
fn no_earlier_word_or_confirmation_undoes_a_forced_close() {
    let verdict = check(MODEL, 1);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_is_needed() {
    for flaw in [Flaw::ConfirmationLasts, Flaw::WordLasts, Flaw::GrantOnOutdatedAnswers] {
        let verdict = check(WordsModel { flaw: Some(flaw), ..MODEL }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(CLOSE_IS_FINAL), "{flaw:?}");
    }
}
