use bytes::Bytes;

use super::*;
use crate::Effect;

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const SLOW: RequestId = RequestId(1);

fn late(answer: ServiceAnswer) -> ServiceAnswer {
    ServiceAnswer::Late(SLOW, answer.into())
}

fn answer(status: u16) -> ServiceAnswer {
    ServiceAnswer::Effect { number: Seq(1), status, body: Bytes::new() }
}

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

/// The source of term 1, which has found this many effects in its log.
fn elected(effects: u64) -> Attempts {
    let mut source = Attempts::default();
    source.begin_term(at(0), Term(1), || Seq(effects));
    source
}

impl Attempts {
    fn call(&mut self, now: u64, number: u64) {
        let effect = Effect { path: "/".into(), body: Bytes::new() };
        self.on_call(at(now), self.term, &Call::Effect { number: Seq(number), suffix: None, effect });
    }

    fn believes_conflict(&mut self, now: u64, number: u64, says_running: bool) -> bool {
        self.believes(now, number, says_running, true)
    }

    fn believes(&mut self, now: u64, number: u64, says_running: bool, is_direct: bool) -> bool {
        self.call(now, number);
        let real = ServiceAnswer::Effect { number: Seq(number), status: 409, body: Bytes::new() };
        let answer = Box::new(real.clone());
        let conflict =
            ServiceAnswer::Conflict { answer, status: 409, says_running, is_direct, retry_after: None };
        self.on_answer(at(now), self.term, conflict) == Some(real)
    }

    fn hand_over(&self, now: u64, from: HostId, to: HostId) -> Self {
        let mut next = Self::default();
        next.on_fence(at(now), to, self.term, &self.state(at(now), from).unwrap());
        next.begin_term(at(now), self.term.next(), || Seq(9));
        next
    }
}

#[test]
fn a_conflict_is_believed_at_once_unless_an_earlier_request_may_be_running() {
    assert!(elected(0).believes_conflict(1, 1, false));
    assert!(elected(0).hand_over(1, A, B).believes_conflict(1, 1, false));
    assert!(!elected(0).believes_conflict(1, 1, true), "a gateway may have repeated the request");
    assert!(!elected(1).believes_conflict(1, 1, false));
    assert!(!elected(1).hand_over(1, A, B).believes_conflict(1, 1, false));
    let postponed = |status| ServiceAnswer::Postponed { status, retry_after: None };
    for (first, is_believed) in [
        (ServiceAnswer::Failed, false),
        (postponed(504), false),
        (postponed(524), false),
        (postponed(429), true),
        (ServiceAnswer::Awaited(SLOW), false),
        (ServiceAnswer::Unhandled, true),
    ] {
        let mut source = elected(0);
        source.call(1000, 1);
        source.on_answer(at(1005), Term(1), first);
        assert_eq!(source.believes_conflict(1006, 1, false), is_believed);
    }
}

/// O924.
#[test]
fn behind_a_gateway_a_first_bare_conflict_is_doubted_for_as_long_as_a_request_may_run() {
    let mut first = elected(0);
    assert!(!first.believes(10, 1, false, false));
    let mut second = first.hand_over(200, A, B);
    for source in [&mut first, &mut second] {
        assert_eq!([309, 310].map(|now| source.believes(now, 1, false, false)), [false, true]);
    }
}

/// H1808.
#[test]
fn the_words_of_a_first_refusal_count_only_behind_a_gateway() {
    for is_direct in [false, true] {
        let mut source = elected(0);
        source.call(0, 1);
        let (real, retry_after) = (answer(422).into(), None);
        let words =
            ServiceAnswer::Conflict { answer: real, status: 422, says_running: true, is_direct, retry_after };
        assert_eq!(source.on_answer(at(0), Term(1), words) == Some(answer(422)), is_direct);
    }
}

/// O2760.
#[test]
fn an_elected_source_believes_no_202_until_earlier_ones_have_had_time_to_report() {
    for mut source in [elected(1), elected(1).hand_over(1, A, B)] {
        let is_believed = [1, 2].map(|now| {
            source.call(now, 1);
            source.on_answer(at(now), source.term, answer(202)) == Some(answer(202))
        });
        assert_eq!(is_believed, [false, true]);
    }
}

#[test]
fn a_true_conflict_is_believed_in_the_end() {
    assert_eq!([299, 300].map(|now| elected(1).believes_conflict(now, 1, false)), [false, true]);
    let mut first = elected(0);
    assert!(!first.believes_conflict(0, 1, true));
    let mut second = first.hand_over(200, A, B);
    assert_eq!([299, 300].map(|now| second.believes_conflict(now, 1, true)), [false, true]);
    let mut source = elected(1);
    assert!(!source.believes_conflict(1, 1, true) && source.believes_conflict(2, 1, false));
}

#[test]
fn successors_wait_for_a_call_for_as_long_as_its_host_reports_it() {
    let mut first = elected(0);
    first.call(0, 1);
    let mut third = first.hand_over(1, A, B).hand_over(2, B, C);
    assert_eq!(third.next_at(Seq(1)), at(4));
    third.on_report(at(3), A, &first.state(at(3), A).unwrap());
    assert_eq!(third.next_at(Seq(1)), at(5));
    assert!(!third.hand_over(3, C, B).believes_conflict(5, 1, false), "the first host has gone silent");

    first.on_answer(
        at(4),
        Term(1),
        ServiceAnswer::Effect { number: Seq(1), status: 409, body: Bytes::new() },
    );
    third.on_report(at(4), A, &first.state(at(4), A).unwrap());
    assert!(third.next_at(Seq(1)) <= at(4) && third.believes_conflict(4, 1, false));
}

#[test]
fn a_wait_that_the_service_asks_for_holds_whichever_side_of_a_fence_it_arrives() {
    let mut first = elected(0);
    first.call(0, 1);
    let mut early = first.hand_over(0, A, B);
    let retry_after = Some(Duration::from_secs(60));
    first.on_answer(at(1), Term(1), ServiceAnswer::Postponed { status: 429, retry_after });
    early.on_report(at(1), A, &first.state(at(1), A).unwrap());
    let late = first.hand_over(20, A, B);
    assert_eq!([first.next_at(Seq(1)), early.next_at(Seq(1)), late.next_at(Seq(1))], [at(61); 3]);
    let stuck = late.stuck(at(30)).unwrap();
    assert_eq!((stuck.age.as_secs(), stuck.status, stuck.retry_in.as_secs()), (30, Some(429), 31));
}

#[test]
fn a_wait_ends_with_its_calls_answer_on_either_side_of_a_fence() {
    let postponed = ServiceAnswer::Postponed { status: 429, retry_after: Some(Duration::from_secs(60)) };
    let mut first = elected(0);
    first.call(0, 1);
    first.on_answer(at(5), Term(1), ServiceAnswer::Awaited(SLOW));
    first.call(6, 1);
    first.on_answer(at(6), Term(1), postponed.clone());
    let mut second = first.hand_over(7, A, B);
    first.on_answer(at(8), Term(1), late(answer(201)));
    let report = first.state(at(8), A).unwrap();
    second.on_report(at(8), A, &report);
    assert!(first.next_at(Seq(1)) <= at(8) && second.next_at(Seq(1)) <= at(8));

    second.call(9, 1);
    second.on_answer(at(9), Term(2), postponed);
    second.on_report(at(10), A, &report);
    assert_eq!(second.next_at(Seq(1)), at(69));
}

fn wait_a_minute() -> ServiceAnswer {
    ServiceAnswer::Postponed { status: 429, retry_after: Some(Duration::from_secs(60)) }
}

/// Its first request for effect 1 has outlasted its attempt.
fn with_slow_request() -> Attempts {
    let mut source = elected(0);
    source.call(0, 1);
    source.on_answer(at(5), Term(1), ServiceAnswer::Awaited(SLOW));
    source
}

/// H1425. The effect is called once more if the session moves before its answer is logged.
#[test]
fn a_wait_that_arrives_after_its_calls_answer_holds_nothing_up() {
    let is_free = |source: &Attempts| [1, 2].iter().all(|&effect| source.next_at(Seq(effect)) <= at(10));
    let (mut first, repeat) = (with_slow_request(), RequestId(2));
    first.call(6, 1);
    first.on_answer(at(7), Term(1), ServiceAnswer::Awaited(repeat));
    first.on_answer(at(7), Term(1), late(answer(201)));
    first.on_answer(at(8), Term(1), ServiceAnswer::Late(repeat, wait_a_minute().into()));
    assert!(is_free(&first) && is_free(&first.hand_over(9, A, B)));

    let mut first = with_slow_request();
    let mut second = first.hand_over(6, A, B);
    second.call(7, 1);
    first.on_answer(at(8), Term(1), late(answer(201)));
    second.on_report(at(8), A, &first.state(at(8), A).unwrap());
    second.on_answer(at(9), Term(2), wait_a_minute());
    assert!(is_free(&second), "the answer came to the former source");
}

/// H1431.
#[test]
fn a_wait_does_not_hold_a_later_effect_than_its_own() {
    let mut source = elected(0);
    source.on_call(at(0), Term(1), &Call::Position);
    source.on_answer(at(0), Term(1), wait_a_minute());
    assert_eq!([0, 1].map(|effect| source.next_at(Seq(effect))), [at(60), at(0)]);
    source.call(1, 1);
    source.on_answer(at(1), Term(1), ServiceAnswer::Failed);
    assert!(source.next_at(Seq(1)) <= at(2));

    // Another source may get its answer before this one is elected again.
    source.call(2, 1);
    source.on_answer(at(2), Term(1), wait_a_minute());
    assert_eq!([1, 2].map(|effect| source.next_at(Seq(effect))), [at(62), at(0)]);
}

#[test]
fn waits_double_up_to_a_limit() {
    let mut source = elected(0);
    let waits = [0, 10, 20, 30, 40, 50, 60, 70].map(|now| {
        source.call(now, 1);
        source.on_answer(at(now), Term(1), ServiceAnswer::Postponed { status: 503, retry_after: None });
        source.next_at(Seq(1)).since(at(now)).as_millis()
    });
    assert_eq!(waits, [100, 200, 400, 800, 1600, 3200, 5000, 5000]);
}

#[test]
fn a_gateway_may_have_passed_a_request_on_however_soon_it_answers() {
    for (answered, believed) in [(0, 300), (3, 303)] {
        let mut source = elected(0);
        source.call(0, 1);
        source.on_answer(at(answered), Term(1), ServiceAnswer::Postponed { status: 503, retry_after: None });
        assert_eq!(
            [believed - 1, believed].map(|now| source.believes_conflict(now, 1, false)),
            [false, true]
        );
    }
}

#[test]
fn a_slow_request_is_doubted_until_its_host_says_that_it_has_ended() {
    for is_lost in [false, true] {
        let mut first = elected(0);
        first.call(0, 1);
        first.on_answer(at(5), Term(1), ServiceAnswer::Awaited(SLOW));
        let mut third = first.hand_over(6, A, B).hand_over(7, B, C);
        assert!(!third.believes_conflict(200, 1, false));

        let overtaken = first.state(at(200), A).unwrap();
        let end = if is_lost { ServiceAnswer::Failed } else { answer(201) };
        first.on_answer(at(201), Term(1), late(end));
        third.on_report(at(201), A, &first.state(at(201), A).unwrap());
        third.on_report(at(201), A, &overtaken);
        assert_eq!(third.believes_conflict(202, 1, false), !is_lost);
    }
}

#[test]
fn a_rejection_is_believed_once_the_host_of_a_slow_request_has_fallen_silent() {
    let mut first = elected(0);
    first.call(0, 1);
    first.on_answer(at(5), Term(1), ServiceAnswer::Awaited(SLOW));
    let believes_rejection = |source: &mut Attempts, now| {
        source.call(now, 1);
        source.on_answer(at(now), source.term, answer(422)) == Some(answer(422))
    };
    assert!(!believes_rejection(&mut first, 50));
    let mut second = first.hand_over(60, A, B);
    assert!(!believes_rejection(&mut second, 61));
    second.on_report(at(100), A, &first.state(at(100), A).unwrap());
    let mut third = second.hand_over(105, B, C);
    third.on_report(at(108), B, &second.state(at(108), B).unwrap());
    assert!(!believes_rejection(&mut third, 109));
    assert!(!third.believes_conflict(110, 1, false), "the request may still be running");
    assert!(believes_rejection(&mut third, 110));
}

#[test]
fn a_slow_requests_answer_counts_whatever_its_repeat_is_told_and_whichever_comes_first() {
    for real in [201, 303, 422] {
        for ends in [[answer(500), late(answer(real))], [late(answer(real)), answer(500)]] {
            let mut source = elected(0);
            source.call(0, 1);
            source.on_answer(at(5), Term(1), ServiceAnswer::Awaited(SLOW));
            source.call(6, 1);
            let told = ends.into_iter().filter_map(|end| source.on_answer(at(7), Term(1), end));
            let answers = told.filter(|told| matches!(told, ServiceAnswer::Effect { .. }));
            assert_eq!(Vec::from_iter(answers), [answer(real)]);
        }
    }
}

/// O3444. The repeat may have overtaken the first request.
#[test]
fn a_202_beside_a_rejection_is_settled_by_one_more_request() {
    for (rejection, real) in [(500, 202), (500, 500), (422, 202), (422, 422)] {
        for ends in [[answer(rejection), late(answer(202))], [late(answer(202)), answer(rejection)]] {
            let mut source = with_slow_request();
            source.call(6, 1);
            for end in ends {
                let told = source.on_answer(at(7), Term(1), end);
                assert!(matches!(told, Some(ServiceAnswer::Postponed { .. })), "{told:?}");
            }
            assert!(source.next_at(Seq(1)) <= at(8));
            source.call(8, 1);
            assert_eq!(source.on_answer(at(8), Term(1), answer(real)), Some(answer(real)));
        }
    }
}

#[test]
fn an_answer_whose_body_never_comes_whole_ends_as_a_cut_one() {
    let (mut source, cut) =
        (elected(0), ServiceAnswer::Cut { number: Seq(1), status: 201, body: "ok".into() });
    let told = [0, 1, 2, 3].map(|now| {
        source.call(now, 1);
        source.on_answer(at(now), Term(1), ServiceAnswer::Broken(cut.clone().into())).unwrap()
    });
    assert_eq!(told, [ServiceAnswer::Failed, ServiceAnswer::Failed, ServiceAnswer::Failed, cut]);
}

/// A fence through the site can overtake what its sender reported over the mesh while it was still a follower.
#[test]
fn a_report_from_before_a_call_does_not_end_the_wait_for_it() {
    let first = elected(0);
    let earlier = first.state(at(0), A).unwrap();
    let mut again = first.hand_over(0, A, B).hand_over(0, B, A);
    again.call(0, 1);
    let mut successor = again.hand_over(0, A, B);

    successor.on_report(at(1), A, &earlier);
    assert_eq!(successor.due_at(Seq(1)), at(0) + REPORT_WITHIN);

    again.on_answer(at(0), again.term, ServiceAnswer::Failed);
    successor.on_report(at(1), A, &again.state(at(1), A).unwrap());
    assert!(successor.due_at(Seq(1)) <= at(1), "its own news that the request has ended must count");
}
