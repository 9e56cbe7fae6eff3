//! A named service that honours keys has its calls repeated, by what its statuses and headers say.

use std::time::Duration;

use statite_protocol::{CallOutcome, Event, HttpAnswer, Input, RequestEnd};

use crate::calls::{await_requests, calling, end, refused, requests, status, told};
use crate::stage::Stage;

fn lost() -> RequestEnd {
    RequestEnd::Lost("the connection broke".into())
}

#[test]
fn a_call_is_repeated_under_one_key_after_a_lost_answer_or_silence() {
    let causes: [fn(&mut Stage); 5] = [
        |stage| end(stage, 0, status(504)),
        |stage| end(stage, 0, lost()),
        |stage| stage.kill(0),
        Stage::cut_power,
        |stage| stage.run(5000),
    ];
    for cause in causes {
        let (mut stage, _) = calling(&["call keyed", "call keyed"]);
        cause(&mut stage);
        await_requests(&mut stage, 2);
        end(&mut stage, 1, status(201));
        let keys = Vec::from_iter(stage.requests.iter().map(|(_, it)| it.key.clone()));
        assert!(keys[0] == keys[1] && keys[1] != keys[2], "{keys:?}");
        assert_eq!(told(&mut stage), "1: 201");
    }
}

/// Reports for so many seconds that the request with this place is getting through.
fn upload(stage: &mut Stage, place: usize, seconds: usize) {
    for _ in 0..seconds {
        let (host, request) = &stage.requests[place];
        stage.hosts[*host].inbox.push_back(Input::RequestMoved { session: request.session, id: request.id });
        stage.run(1000);
    }
}

/// H2720 and T2652.
#[test]
fn a_call_is_repeated_after_5_s_without_progress_and_no_sooner_wherever_the_session_is() {
    for (moves, seconds) in [&[][..], &[1], &[1, 2], &[1, 0]].into_iter().flat_map(|it| [(it, 1), (it, 15)]) {
        let (mut stage, _) = calling(&["call keyed"]);
        moves.iter().for_each(|&host| stage.move_to(host));
        upload(&mut stage, 0, seconds);
        stage.run(3990);
        assert_eq!(stage.requests.len(), 1);
        stage.run(600);
        assert_eq!(requests(&stage), [(0, 1), (moves.last().copied().unwrap_or(0), 1)]);
        end(&mut stage, 1, status(201));
        assert_eq!(told(&mut stage), "1: 201");
    }
}

#[test]
fn a_handover_repeats_nothing() {
    let (mut stage, _) = calling(&["call keyed"]);
    stage.move_to(1);
    upload(&mut stage, 0, 15);
    end(&mut stage, 0, status(201));
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: 201".into(), 1));
}

/// Host 0's request is open, and host 1 has repeated it.
fn repeated_after_a_move() -> Stage {
    let (mut stage, _) = calling(&["call keyed"]);
    stage.move_to(1);
    await_requests(&mut stage, 2);
    stage
}

/// O2760.
#[test]
fn no_later_source_believes_what_may_be_said_of_a_key_that_the_first_is_still_running() {
    let changes: [fn(&mut Stage); 5] = [
        |_| (),
        |stage| stage.move_to(2),
        |stage| stage.move_to(0),
        |stage| stage.kill(1),
        |stage| {
            stage.wanted = vec![3, 4, 5];
            stage.move_to(3);
            stage.run(3000);
        },
    ];
    for (change, running) in changes.into_iter().flat_map(|it| [202, 409, 500].map(|status| (it, status))) {
        let mut stage = repeated_after_a_move();
        end(&mut stage, 1, status(running));
        change(&mut stage);
        for place in 2..12 {
            await_requests(&mut stage, place + 1);
            end(&mut stage, place, status(running));
        }
        assert_eq!(told(&mut stage), "");
        end(&mut stage, 0, status(201));
        assert_eq!(told(&mut stage), "1: 201");
    }
}

#[test]
fn an_earlier_sources_rejection_counts_only_once_the_repeat_has_ended() {
    for (moves, repeats, expected) in
        [(false, 201, "1: 201"), (true, 201, "1: 201"), (false, 500, "1: 422"), (true, 500, "1: 422")]
    {
        let mut stage = repeated_after_a_move();
        if moves {
            stage.move_to(2);
        }
        end(&mut stage, 0, status(422));
        stage.run(20_000);
        assert_eq!((told(&mut stage), stage.requests.len()), ("".into(), 2));
        end(&mut stage, 1, status(repeats));
        assert_eq!((told(&mut stage), stage.requests.len()), (expected.into(), 2));
    }
}

#[test]
fn an_earlier_sources_conflict_may_be_due_to_the_repeat() {
    let mut stage = repeated_after_a_move();
    end(&mut stage, 1, status(422));
    end(&mut stage, 0, status(409));
    await_requests(&mut stage, 3);
    end(&mut stage, 2, status(422));
    assert_eq!(told(&mut stage), "1: 422");
}

/// T2603.
#[test]
fn a_killed_source_holds_a_call_up_for_under_2_s_although_it_may_only_be_cut_off_for_5() {
    for (answer, seconds) in [(201, 0..2), (202, 5..12)] {
        let (mut stage, _) = calling(&["call keyed", "call keyed"]);
        let start = stage.now;
        stage.kill(0);
        while stage.requests.last().unwrap().1.number.0 == 1 {
            let latest = stage.requests.len() - 1;
            end(&mut stage, latest, status(answer));
            assert!(stage.now < start + 20_000);
        }
        assert!(seconds.contains(&((stage.now - start) / 1000)), "{}", stage.now - start);
        assert_eq!(told(&mut stage), format!("1: {answer}"));
    }
}

#[test]
fn a_killed_source_does_not_put_off_a_deadline() {
    for call in ["call keyed 2000", "call orders 2000"] {
        let (mut stage, _) = calling(&[call]);
        stage.kill(0);
        // The stage's wall clocks stand still, so the deadline counts from the election.
        stage.run_until("a source is elected", |stage| stage.source().is_some());
        stage.run(2500);
        (1..stage.requests.len()).for_each(|place| end(&mut stage, place, lost()));
        stage.run(400);
        assert_eq!(told(&mut stage), "1: unknown");
    }
}

#[test]
fn a_request_that_never_connects_is_not_sent_although_it_was_repeated_after_a_move() {
    let (mut stage, _) = calling(&["call keyed 7000"]);
    stage.move_to(1);
    stage.run(7000);
    (0..2).for_each(|place| end(&mut stage, place, refused()));
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: not sent".into(), 2));
}

/// H1808.
#[test]
fn an_errors_words_do_not_make_it_a_conflict_and_the_app_gets_its_headers() {
    let (mut stage, _) = calling(&["call keyed"]);
    end(&mut stage, 0, lost());
    await_requests(&mut stage, 2);
    let (headers, body) = (vec![("location".into(), "/7".into())], "a repair is in progress".into());
    let answer = HttpAnswer { status: 422, headers, body, is_cut: false };
    end(
        &mut stage,
        1,
        RequestEnd::Answered {
            answer: answer.clone(),
            has_broken_off: false,
            retry_after: None,
            is_direct: false,
        },
    );
    let Some((Event::CallDone(result), _)) = stage.history().pop() else {
        panic!("the app has not been told")
    };
    assert_eq!(result.outcome, CallOutcome::Answered(answer));
}

#[test]
fn a_conflict_is_an_answer_only_if_no_other_request_may_be_running() {
    let (mut stage, _) = calling(&["call keyed", "call keyed"]);
    end(&mut stage, 0, status(409));
    stage.restart_source();
    await_requests(&mut stage, 3);
    end(&mut stage, 2, status(409));
    await_requests(&mut stage, 4);
    end(&mut stage, 3, status(201));
    assert_eq!(told(&mut stage), "1: 409, 2: 201");
}

/// O924.
#[test]
fn behind_a_gateway_a_first_conflict_is_no_answer() {
    let (mut stage, _) = calling(&["call keyed"]);
    let answer = HttpAnswer { status: 409, ..HttpAnswer::default() };
    end(
        &mut stage,
        0,
        RequestEnd::Answered { answer, has_broken_off: false, retry_after: None, is_direct: false },
    );
    await_requests(&mut stage, 2);
    end(&mut stage, 1, status(201));
    assert_eq!(told(&mut stage), "1: 201");
}

/// Answers every request with a bare 409 from behind a gateway, and does `each_minute`. Returns after how many seconds the
/// app was told.
fn seconds_of_conflict(mut each_minute: impl FnMut(&mut Stage, usize)) -> u64 {
    let (mut stage, _) = calling(&["call keyed", "call keyed"]);
    let (start, mut minutes) = (stage.now, 0);
    for place in 0.. {
        await_requests(&mut stage, place + 1);
        let seconds = (stage.now - start) / 1000;
        if stage.requests[place].1.number.0 == 2 {
            assert_eq!(told(&mut stage), "1: 409");
            return seconds;
        }
        assert!(seconds < 450, "the call has not ended");
        let answer = HttpAnswer { status: 409, ..HttpAnswer::default() };
        let conflict =
            RequestEnd::Answered { answer, has_broken_off: false, retry_after: None, is_direct: false };
        end(&mut stage, place, conflict);
        if seconds / 60 > minutes {
            minutes += 1;
            each_minute(&mut stage, minutes as usize);
        }
    }
    unreachable!()
}

/// H3042.
#[test]
fn moves_neither_renew_nor_shorten_the_doubt_of_a_conflict() {
    let seconds = seconds_of_conflict(|stage, minute| {
        // The host in between makes no request.
        stage.move_to((2 * minute - 1) % 3);
        stage.move_to(2 * minute % 3);
    });
    assert!((300..=306).contains(&seconds), "{seconds}");
}

#[test]
fn a_lost_sender_renews_the_doubt_of_a_conflict() {
    let seconds = seconds_of_conflict(|stage, minute| {
        if minute == 1 {
            stage.kill(0);
        }
    });
    assert!((360..=380).contains(&seconds), "{seconds}");
}

#[test]
fn a_wait_that_the_service_asks_for_holds_across_a_handover() {
    let (mut stage, _) = calling(&["call keyed"]);
    let (answer, retry_after) =
        (HttpAnswer { status: 429, ..HttpAnswer::default() }, Some(Duration::from_secs(9)));
    let start = stage.now;
    end(&mut stage, 0, RequestEnd::Answered { answer, has_broken_off: false, retry_after, is_direct: false });
    stage.move_to(1);
    await_requests(&mut stage, 2);
    assert_eq!((requests(&stage), (stage.now - start) / 1000), (vec![(0, 1), (1, 1)], 9));
}

#[test]
fn it_is_unknown_at_its_deadline() {
    let (mut stage, _) = calling(&["call keyed 1000"]);
    stage.run(1000);
    end(&mut stage, 0, status(503));
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: unknown".into(), 1));
}

#[test]
fn a_call_is_repeated_only_if_its_service_honoured_keys_when_it_was_first_sent_and_still_does() {
    for (call, keyed, loses_source) in [
        ("call keyed", "", false),
        ("call keyed", "", true),
        ("call orders", "orders", false),
        ("call orders", "orders", true),
    ] {
        let (mut stage, _) = calling(&[call]);
        stage.hosts.iter_mut().for_each(|it| it.inbox.push_back(Input::KeyedServices([keyed.into()].into())));
        if loses_source {
            stage.kill(0)
        } else {
            end(&mut stage, 0, lost())
        }
        stage.run(10_000);
        assert_eq!((told(&mut stage), stage.requests.len()), ("1: unknown".into(), 1));
    }
}
