//! What a client that has been refused costs other sessions. It offers a megabyte a second.

use std::time::Duration;

use statite_sky::Crossing;

use crate::stage::{Link, Stage};

/// The client has been unheard for five seconds. Entries reach host 2 over a link with this much to spare, and
/// commits do not wait for them.
fn reopening(bytes_per_ms: usize) -> Stage {
    reopening_after(5000, bytes_per_ms)
}

fn reopening_after(outage_ms: u64, bytes_per_ms: usize) -> Stage {
    let mut stage = Stage::serving();
    (stage.payload, stage.link) = ("x".repeat(2000).leak(), Some(Link::new(2, bytes_per_ms)));
    stage.run(500);
    stage.out_of_range = vec![0, 1, 2, 3, 4, 5];
    stage.run(outage_ms);
    assert_eq!(stage.refusals.len(), 1);
    stage.out_of_range.clear();
    stage.link.as_mut().unwrap().waits.clear();
    stage
}

/// Returns how many milliseconds that took.
fn catch_up(stage: &mut Stage) -> u64 {
    let before = stage.acknowledged;
    stage.run_until("the session reopens", |stage| stage.acknowledged > before);
    let began = stage.now;
    stage.run_until("the backlog is gone", |stage| stage.backlog() < 25);
    assert_eq!(stage.refusals.len(), 1);
    stage.now - began
}

#[test]
fn a_backlog_takes_only_what_is_left_of_a_link() {
    let mut stage = reopening(3000);
    let took = catch_up(&mut stage);
    let mut waits = stage.link.take().unwrap().waits;
    waits.sort();
    let [median, longest] = [waits[waits.len() / 2], waits[waits.len() - 1]];
    println!("{took} ms, with a queue of {median} ms at the median and {longest} at most");
    assert!(median <= 5 && longest < 200, "the queue was {median} ms at the median and {longest} at most");
    assert!(took < 5000, "{took} ms, where the link allows 2,500");
}

#[test]
fn a_backlog_is_soon_gone_where_there_is_room() {
    let took = catch_up(&mut reopening(300_000));
    println!("{took} ms");
    assert!(took < 500, "{took} ms");
}

/// The client offers 500 inputs a second, and 10,000 are waiting, so its floor is 1,250.
#[test]
fn a_backlog_that_does_not_fit_is_held_to_its_floor_and_catches_up_once_it_does() {
    let mut stage = reopening_after(20_000, 500);
    stage.run(1000);
    let before = stage.acknowledged;
    stage.run(2000);
    let a_second = (stage.acknowledged - before) / 2;
    assert!((1150..1350).contains(&a_second), "{a_second} inputs a second");
    stage.run(5000);
    assert!(stage.backlog() > 2500, "{}", stage.backlog());
    stage.link.as_mut().unwrap().bytes_per_ms = 300_000;
    let took = catch_up(&mut stage);
    println!("{took} ms");
    assert!(took < 4000, "{took} ms");
}

/// T2740. Each form is the delay between hosts at each millisecond, and none of them depends on what is sent.
#[test]
fn a_backlog_drains_whatever_delays_the_followers_reports() {
    fn wander(ms: u64, period: u64, most: u64) -> u64 {
        (ms % period).min(period - ms % period) * 2 * most / period
    }
    type Form = (&'static str, fn(u64) -> u64);
    let forms: [Form; 6] = [
        ("a quick wander", |ms| wander(ms, 700, 15)),
        ("a slow wander", |ms| wander(ms, 2000, 40)),
        ("a rise", |ms| ms / 250),
        ("a step", |ms| if ms < 100 { 0 } else { 40 }),
        ("a sawtooth", |ms| ms % 1000 / 25),
        ("a square wave", |ms| if ms % 1500 < 100 { 0 } else { 30 }),
    ];
    for (form, lag) in forms {
        let mut stage = reopening(300_000);
        for ms in 0..9000 {
            (stage.mesh.lag_at[1], stage.mesh.lag_at[2]) = (lag(ms), lag(ms + 300 * (ms / 300).min(1)));
            stage.run(1);
        }
        assert!(stage.backlog() < 150, "{} inputs still wait after {form}", stage.backlog());
        assert_eq!(stage.refusals.len(), 1, "{form}");
    }
}

#[test]
fn a_refused_client_sends_no_inputs_until_a_source_answers() {
    let mut stage = Stage::serving();
    (0..3).for_each(|host| stage.kill(host));
    stage.run_until("the client is refused", |stage| !stage.refusals.is_empty());
    let before = stage.sent_inputs;
    stage.run(3000);
    assert_eq!(stage.sent_inputs - before, 0);
    (0..3).for_each(|host| stage.start(host));
    stage.expect_service();
}

/// Round trips through the site once became the measure of those over the mesh, so for ten seconds after a far handover
/// a backlog was run at the least rate, and grew. Simulator seeds 32002272, 41042217, 41053560 and 930088755.
#[test]
fn a_backlog_is_soon_gone_after_a_far_handover() {
    let mut stage = Stage::serving();
    let crossing = Crossing { voter: None, via_site: true };
    (stage.mesh.far, stage.mesh.has_forwarder, stage.crossing) = (Some(80), true, Some(crossing));
    (stage.wanted, stage.wanted_source, stage.notice_period) =
        (vec![0, 1, 3], Some(3), Duration::from_secs(3));
    stage.run(3000);
    stage.notice_period = Duration::ZERO;
    stage.run_until("host 3 serves", |stage| stage.source() == Some(3));
    (stage.wanted, stage.payload) = (vec![0, 3, 1], "x".repeat(2000).leak());
    // The route through the site stays open for five seconds.
    stage.run(3000);
    (stage.out_of_range, stage.deaf) = (vec![0, 1, 2, 4, 5], Some(3));
    stage.run(2500);
    stage.deaf = None;
    let began = stage.now;
    stage.run_until("the backlog is gone", |stage| stage.backlog() < 150);
    assert_eq!(stage.refusals.len(), 1);
    assert!(stage.now - began < 3000, "{} ms", stage.now - began);
}
