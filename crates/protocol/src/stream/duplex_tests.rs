//! A client's two streams and its hellos, on a link that changes under them.

use super::tests::at;
use super::*;

const HEADER_BYTES: usize = 80;
static ZEROS: [u8; 64 << 10] = [0; _];

/// One way of the link. Its queue never overflows.
#[derive(Clone, Copy, Debug)]
struct Way {
    kbit: u64,
    delay_ms: u64,
    jitter_ms: u64,
    loss_percent: u64,
    /// What the sender is offered.
    bytes_a_second: usize,
    item_bytes: usize,
}

const IDLE: Way =
    Way { kbit: 100_000, delay_ms: 5, jitter_ms: 0, loss_percent: 0, bytes_a_second: 0, item_bytes: 1000 };

struct Message {
    first: Seq,
    run: Vec<Bytes>,
    probe: u32,
    report: Received,
    /// The stamp of a hello, or its echo.
    stamp: Option<Time>,
}

struct End {
    outbound: Outbound,
    inbound: Inbound,
    offered_bytes: usize,
    free_at_us: u64,
    on_the_way: VecDeque<(u64, Message)>,
    noise: blake3::OutputReader,
}

impl End {
    fn new(name: &[u8]) -> Self {
        Self {
            outbound: Outbound::after(Seq(0), 0),
            inbound: Inbound::after(Seq(0)),
            offered_bytes: 0,
            free_at_us: 0,
            on_the_way: VecDeque::new(),
            noise: blake3::Hasher::new().update(name).finalize_xof(),
        }
    }

    fn send(&mut self, ms: u64, way: Way, (first, run): (Seq, Vec<Bytes>), stamp: Option<Time>) {
        let bytes = run.len() * way.item_bytes + HEADER_BYTES;
        self.free_at_us = self.free_at_us.max(1000 * ms) + 8000 * bytes as u64 / way.kbit;
        let mut noise = [0; 2];
        self.noise.fill(&mut noise);
        let [jitter, loss] = noise.map(u64::from);
        let (probe, report) = (self.outbound.probe(), self.inbound.report());
        if loss * 100 / 256 >= way.loss_percent {
            let due = self.free_at_us / 1000 + way.delay_ms + jitter * way.jitter_ms / 256;
            self.on_the_way.push_back((due, Message { first, run, probe, report, stamp }));
        }
    }

    fn poll(&mut self, ms: u64, way: Way, stamp: Option<Time>) {
        self.offered_bytes += way.bytes_a_second / 1000;
        let (item, offered) = (&ZEROS[..way.item_bytes], Seq((self.offered_bytes / way.item_bytes) as u64));
        while let Some(run) = self.outbound.next_run(at(ms), 1400, true, |n| (n <= offered).then_some(item)) {
            self.send(ms, way, run, None);
        }
        if stamp.is_some() || at(ms) >= self.inbound.report_by() {
            self.send(ms, way, (self.outbound.next_unsent(), Vec::new()), stamp);
        }
    }

    /// Returns the last stamp that came.
    fn receive(&mut self, ms: u64, from: &mut Self) -> Option<Time> {
        let mut stamp = None;
        while let Some((_, message)) = from.on_the_way.pop_front_if(|(due, _)| *due <= ms) {
            self.outbound.on_received(at(ms), &message.report);
            self.inbound.accept(at(ms), message.first, message.run, |_, _| {});
            self.inbound.on_probe(at(ms), message.probe);
            stamp = message.stamp.or(stamp);
        }
        stamp
    }

    fn behind_ms(&self, way: Way) -> usize {
        let arrived = self.outbound.through().0 as usize * way.item_bytes;
        (self.offered_bytes - arrived) * 1000 / way.bytes_a_second.max(1)
    }
}

#[derive(Debug, Default)]
struct Outcome {
    /// How far the slower stream was behind: at worst, and at the end.
    most_behind_ms: usize,
    behind_ms: usize,
    /// The longest round trip of a hello, from 5 s after the change.
    slowest_hello_ms: u128,
}

/// The ways up and down are as `before` for 3 s, and then as `after` for 40 s.
fn run(before: [Way; 2], after: [Way; 2]) -> Outcome {
    run_with(1, before, after)
}

fn run_with(clients: u8, before: [Way; 2], after: [Way; 2]) -> Outcome {
    run_changing(clients, |ms| if ms < 3000 { before } else { after })
}

/// The clients share the link.
fn run_changing(clients: u8, ways_at: impl Fn(u64) -> [Way; 2]) -> Outcome {
    let mut pairs = Vec::from_iter((0..clients).map(|it| (End::new(&[it, 0]), End::new(&[it, 1]))));
    let (mut free_at_us, mut outcome) = ([0; 2], Outcome::default());
    for ms in 0..43_000 {
        let [up, down] = ways_at(ms);
        outcome.behind_ms = 0;
        for (client, source) in &mut pairs {
            [client.free_at_us, source.free_at_us] = free_at_us;
            if let Some(echo) = client.receive(ms, source).filter(|_| ms > 8000) {
                outcome.slowest_hello_ms = outcome.slowest_hello_ms.max(at(ms).since(echo).as_millis());
            }
            client.poll(ms, up, (ms % 100 == 0).then_some(at(ms)));
            let stamp = source.receive(ms, client);
            source.poll(ms, down, stamp);
            free_at_us = [client.free_at_us, source.free_at_us];
            outcome.behind_ms = outcome.behind_ms.max(client.behind_ms(up)).max(source.behind_ms(down));
        }
        outcome.most_behind_ms = outcome.most_behind_ms.max(outcome.behind_ms);
    }
    outcome
}

/// Both ways are like `way`, and then the round trip becomes longer by `rise_ms`.
fn rise(way: Way, rise_ms: u64) -> Outcome {
    run([way; 2], [Way { delay_ms: way.delay_ms + rise_ms / 2, ..way }; 2])
}

const EVEN: Way = Way { bytes_a_second: 300_000, ..IDLE };

/// It is offered twice what it carries.
fn full(kbit: u64) -> Way {
    Way { kbit, bytes_a_second: kbit as usize * 250, ..IDLE }
}

#[test]
fn a_stream_keeps_its_rate_when_its_path_becomes_longer() {
    let rough = [Way { jitter_ms: 20, ..EVEN }, Way { loss_percent: 2, ..EVEN }];
    for way in [EVEN, Way { item_bytes: 8000, ..EVEN }, Way { kbit: 4000, ..EVEN }].into_iter().chain(rough) {
        for ms in [50, 90, 110, 140, 170, 220] {
            let outcome = rise(way, ms);
            assert!(outcome.most_behind_ms < 1400, "{ms} ms more on {way:?}: {outcome:?}");
            // What is on its way counts as behind, and so does what a loss holds up.
            let on_its_way_ms = ms as usize + if way.loss_percent > 0 { 400 } else { 60 };
            assert!(outcome.behind_ms < on_its_way_ms, "it never catches up after {ms} ms more on {way:?}");
        }
    }
    assert!(rise(EVEN, 500).behind_ms < 600);
}

#[test]
fn so_does_one_that_has_never_shown_what_its_link_can_carry() {
    for ms in [140, 220, 280] {
        let (slow, longer) = (Way { bytes_a_second: 120_000, ..IDLE }, Way { delay_ms: 5 + ms / 2, ..IDLE });
        assert!(rise(slow, ms).most_behind_ms < 1400, "{ms} ms more");
        let after_a_pause =
            run([Way { bytes_a_second: 1000, ..IDLE }; 2], [Way { bytes_a_second: 500_000, ..longer }; 2]);
        assert!(after_a_pause.behind_ms < 500, "{ms} ms more: {after_a_pause:?}");
    }
}

#[test]
fn so_does_one_that_had_a_backlog_at_the_time() {
    for ms in [100, 140, 220, 400] {
        let before = Way { kbit: 2000, ..EVEN };
        let outcome = run([before; 2], [Way { delay_ms: 5 + ms / 2, ..EVEN }; 2]);
        assert!(outcome.behind_ms < 500, "{ms} ms more: {outcome:?}");
    }
}

#[test]
fn a_stream_that_needs_most_of_a_long_and_lossy_link_keeps_its_rate() {
    let outcome = rise(Way { kbit: 4000, loss_percent: 2, ..EVEN }, 300);
    assert!(outcome.behind_ms < 2000, "it falls ever further behind: {outcome:?}");
}

#[test]
fn a_stream_that_needs_most_of_a_narrow_link_keeps_its_rate() {
    let way = Way { kbit: 1500, bytes_a_second: 120_000, ..IDLE };
    let outcome = run([Way { kbit: 800, ..way }, IDLE], [Way { delay_ms: 200, ..way }, IDLE]);
    assert!(outcome.behind_ms < 2000, "it falls ever further behind: {outcome:?}");
}

/// With the wait for the next hello, a slower answer looks like a fault.
const SLOWEST_HELLO_MS: u128 = crate::timing::SEARCH_AFTER.as_millis();

#[test]
fn no_stream_takes_anothers_queue_for_its_path() {
    for kbit in [2000, 4000, 10_000] {
        for (clients, ways) in [(1, [full(kbit); 2]), (2, [full(kbit), IDLE]), (4, [full(kbit), IDLE])] {
            let outcome = run_with(clients, ways, ways);
            assert!(outcome.slowest_hello_ms < SLOWEST_HELLO_MS, "{clients} on {ways:?}: {outcome:?}");
        }
    }
}

#[test]
fn nor_on_a_link_that_the_least_windows_fill() {
    for kbit in [600, 750] {
        let outcome = run([full(kbit); 2], [full(kbit); 2]);
        assert!(outcome.slowest_hello_ms < SLOWEST_HELLO_MS, "{kbit} kbit/s: {outcome:?}");
    }
}

/// T12. It is offered twice what it carries, so it would be 21.5 s behind at the end if it had the whole link.
#[test]
fn repeats_do_not_fill_a_link_that_is_slower_than_their_timer() {
    let outcome = run([full(100), IDLE], [full(100), IDLE]);
    assert!(outcome.behind_ms < 27_000 && outcome.slowest_hello_ms < 1000, "{outcome:?}");
}

#[test]
fn a_lossy_link_gets_no_longer_a_queue() {
    for kbit in [1000, 2000, 5000] {
        let [busy, idle] = [full(kbit), IDLE].map(|way| Way { loss_percent: 5, ..way });
        for ways in [[busy, idle], [idle, busy]] {
            let outcome = run(ways, ways);
            assert!(outcome.slowest_hello_ms < SLOWEST_HELLO_MS, "{ways:?}: {outcome:?}");
        }
    }
}

/// Each gives the delay at so many milliseconds after it began, if that is at most the second number.
type Form = (&'static str, fn(u64, u64) -> u64);

fn wander(ms: u64, period: u64, most: u64) -> u64 {
    (ms % period).min(period - ms % period) * 2 * most / period
}

const FORMS: [Form; 8] = [
    ("a step", |ms, most| most * ms.min(1)),
    ("a quick rise", |ms, most| most * ms.min(3000) / 3000),
    ("a slow rise", |ms, most| most * ms.min(15_000) / 15_000),
    ("a quick wander", |ms, most| wander(ms, 2000, most)),
    ("a slow wander", |ms, most| wander(ms, 12_000, most)),
    ("a sawtooth", |ms, most| ms % 5000 * most / 5000),
    ("a square wave", |ms, most| ms / 2500 % 2 * most),
    // A process that is stopped for all but 20 ms of each period.
    ("stutter", |ms, most| most.saturating_sub(ms % (most + 20))),
];

/// The form's delay is shared between the ways up and down in these parts.
fn meet((_, delay): Form, most_ms: u64, parts: [u64; 2], ways: [Way; 2]) -> Outcome {
    run_changing(1, |ms| {
        let more = ms.checked_sub(3000).map_or(0, |ms| delay(ms, most_ms));
        [0, 1].map(|it| Way { delay_ms: ways[it].delay_ms + more * parts[it] / 2, ..ways[it] })
    })
}

/// T2742 and T2744. The rates are those of a small stream, of the reference load, and of four times its video.
#[test]
fn no_form_of_delay_starves_a_stream_on_a_wide_link() {
    for (kbit, bytes_a_second) in [(100_000, 300_000), (100_000, 880_000), (2_500_000, 2_700_000)] {
        for (form, parts) in FORMS.into_iter().zip([[1, 1], [2, 0], [0, 2]].repeat(3)) {
            let way = Way { kbit, bytes_a_second, jitter_ms: 20, ..IDLE };
            let outcome = meet(form, 400, parts, [way, IDLE]);
            assert!(outcome.most_behind_ms < 2000, "{} on {way:?}: {outcome:?}", form.0);
        }
    }
}

/// T2742.
#[test]
fn nor_does_a_gradual_rise_on_a_link_that_it_mostly_needs() {
    for (kbit, bytes_a_second) in [(1000, 60_000), (4000, 300_000), (10_000, 600_000)] {
        for form in FORMS.into_iter().filter(|(name, _)| name.ends_with("rise")) {
            let outcome = meet(form, 400, [1, 1], [Way { kbit, bytes_a_second, ..IDLE }, IDLE]);
            assert!(outcome.most_behind_ms < 2000, "{} on {kbit} kbit/s: {outcome:?}", form.0);
        }
    }
}

/// T15. Delay that changes within a round trip passes for the stream's own queue, and the link is too narrow to rule that out.
#[test]
#[should_panic(expected = "falls ever further behind")]
fn nor_does_a_stutter_on_such_a_link() {
    let outcome = meet(FORMS[7], 400, [1, 1], [Way { kbit: 4000, jitter_ms: 20, ..EVEN }, IDLE]);
    assert!(outcome.behind_ms < 2000, "it falls ever further behind: {outcome:?}");
}
