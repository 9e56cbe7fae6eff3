//! Both ends of a stream, and the link between them.

use super::*;

pub(super) fn at(ms: u64) -> Time {
    Time::at(Duration::from_millis(ms))
}

/// Sends one item a millisecond, loses the second datagram, and never reports back.
fn delivered(spares: bool) -> Seq {
    let (mut sender, mut receiver) = (Outbound::after(Seq(0), 0), Inbound::after(Seq(0)));
    for ms in 1..=5 {
        if spares {
            sender.send_spares(at(ms));
        }
        let (first, run) =
            sender.next_run(at(ms), 1000, true, |n| (n.0 <= ms).then_some(&b"item"[..])).unwrap();
        assert!(run.len() <= 2);
        if ms != 2 {
            receiver.accept(at(ms), first, run, |_, _| {});
        }
    }
    receiver.through()
}

#[test]
fn a_spare_copy_repairs_a_loss_without_a_round_trip() {
    assert_eq!((delivered(false), delivered(true)), (Seq(1), Seq(5)));
}

#[test]
fn fewer_large_items_are_sent_at_once_after_repeats_until_they_get_through_again() {
    let (mut sender, item) = (Outbound::after(Seq(0), u8::MAX), vec![0; 64 << 10]);
    let burst = |sender: &mut Outbound, ms| {
        std::iter::from_fn(|| sender.next_run(at(ms), 1000, true, |_| Some(&item[..])))
            .flat_map(|(_, run)| run)
            .count()
    };
    assert_eq!(burst(&mut sender, 0), 4);
    let holes = vec![Seq(1)..Seq(2), Seq(4)..Seq(5)];
    sender.on_received(at(100), &Received { holes, ..Received::default() });
    assert_eq!(burst(&mut sender, 100), 2);
    let bursts = Vec::from_iter((101..150).map(|ms| {
        sender.on_received(at(ms), &Received { through: sender.next_unsent() - 1, ..Received::default() });
        burst(&mut sender, ms)
    }));
    assert_eq!((bursts[0], bursts[48]), (2, 4));
}

#[test]
fn one_burst_of_loss_does_not_make_a_link_lossy() {
    let mut gauge = LossGauge::default();
    (0..250).for_each(|ms| gauge.saw_loss(at(ms)));
    assert!(!gauge.is_lossy(at(250)));
    gauge.saw_loss(at(900));
    assert!(gauge.is_lossy(at(901)));
}

/// What it took to get a burst of items across.
#[derive(Debug, Default)]
struct Crossing {
    took_ms: u64,
    longest_wait_ms: u64,
    items_sent: u64,
}

/// The link has a queue that never overflows, and a delay of 5 ms each way. It loses the first `losses` items.
fn cross(mbit: u64, (count, length): (u64, usize), losses: u64) -> Crossing {
    const HEADER_BYTES: usize = 80;
    let (mut sender, mut receiver) = (Outbound::after(Seq(0), 0), Inbound::after(Seq(0)));
    let (mut messages, mut reports) = (VecDeque::new(), VecDeque::new());
    let (item, mut free_at_us, mut crossing) = (vec![0; length], 0, Crossing::default());
    while sender.through() < Seq(count) {
        let (ms, now) = (crossing.took_ms, at(crossing.took_ms));
        assert!(ms < 60_000, "the stream is stuck: {crossing:?}");
        while let Some((_, report)) = reports.pop_front_if(|(due, _)| *due <= ms) {
            sender.on_received(now, &report);
        }
        while let Some((first, run)) =
            sender.next_run(now, 1400, true, |n| (n.0 <= count).then_some(&item[..]))
        {
            free_at_us = free_at_us.max(1000 * ms) + 8 * (run.len() * length + HEADER_BYTES) as u64 / mbit;
            crossing.longest_wait_ms = crossing.longest_wait_ms.max(free_at_us / 1000 - ms);
            crossing.items_sent += run.len() as u64;
            if run.is_empty() || crossing.items_sent > losses {
                messages.push_back((free_at_us / 1000 + 5, first, run, sender.probe()));
            }
        }
        while let Some((_, first, run, probe)) = messages.pop_front_if(|(due, ..)| *due <= ms) {
            receiver.accept(now, first, run, |_, _| {});
            receiver.on_probe(now, probe);
        }
        if now >= receiver.report_by() {
            reports.push_back((ms + 5, receiver.report()));
        }
        crossing.took_ms += 1;
    }
    crossing
}

#[test]
fn a_burst_fills_a_link_without_delaying_hellos_as_a_fault_would() {
    for mbit in [1, 2, 4, 10, 20] {
        let crossing = cross(mbit, (700 * mbit, 1000), 0);
        assert!(crossing.longest_wait_ms < 200 && crossing.took_ms < 6300, "{mbit} Mbit/s: {crossing:?}");
    }
}

#[test]
fn an_item_of_several_packets_is_not_repeated_for_being_slow() {
    for (mbit, length) in [(1, 8 << 10), (1, 64 << 10), (5, 64 << 10), (20, 64 << 10)] {
        assert_eq!(cross(mbit, (20, length), 0).items_sent, 20, "{length} bytes at {mbit} Mbit/s");
    }
}

#[test]
fn an_item_of_several_packets_is_repeated_once_for_each_loss() {
    for (mbit, count) in [(1, 1), (20, 1), (1, 20), (20, 20)] {
        assert_eq!(cross(mbit, (count, 64 << 10), 3).items_sent, count + 3, "{count} at {mbit} Mbit/s");
    }
}

#[test]
fn a_fast_link_has_the_whole_window_after_two_round_trips() {
    let crossing = cross(1000, (12 + 64 + 256, 1022), 0);
    assert!(crossing.took_ms < 70, "{crossing:?}");
}

/// T15. The last source passes on what was on its way to it, so the next reports those items at once.
#[test]
fn a_move_on_a_long_path_leaves_the_window_as_it_was() {
    let mut sender = Outbound::after(Seq(0), 99);
    let send = |sender: &mut Outbound, ms| {
        while sender.next_run(at(ms), 1000, true, |n| (n.0 <= 44).then_some(&[0; 1000][..])).is_some() {}
    };
    send(&mut sender, 0);
    sender.start_again(Seq(0));
    send(&mut sender, 200);
    for count in 1..=44 {
        sender.on_received(at(200 + 5 * count), &Received { through: Seq(count), ..Received::default() });
    }
    assert_eq!(sender.window(), 99);
}

/// T15. The stream has 200 kB a second on a wide path. After the first few, each item waits for a note.
#[test]
fn a_wait_for_a_note_is_not_taken_for_a_queue() {
    for (path_ms, note_ms) in [(120, 120), (180, 180), (220, 220), (4, 220), (4, 600)] {
        let (mut sender, mut receiver) = (Outbound::after(Seq(0), 0), Inbound::after(Seq(0)));
        let (mut held, mut messages, mut reports) = (VecDeque::new(), VecDeque::new(), VecDeque::new());
        for ms in 0..5000 {
            while let Some((_, report)) = reports.pop_front_if(|(due, _)| *due <= ms) {
                sender.on_received(at(ms), &report);
            }
            let item = |n: Seq| (n.0 <= ms / 5).then_some(&[0; 1000][..]);
            while let Some((first, run)) = sender.next_run(at(ms), 1400, true, item) {
                held.push_back((
                    if ms > path_ms { ms + note_ms } else { ms },
                    ms,
                    first,
                    run,
                    sender.probe(),
                ));
            }
            while let Some((_, since, first, run, probe)) = held.pop_front_if(|(due, ..)| *due <= ms) {
                sender.on_held(
                    first..first + run.len() as u64,
                    Hold { wait: at(since)..at(ms), is_certain: true },
                );
                messages.push_back((ms + path_ms / 2, first, run, probe));
            }
            while let Some((_, first, run, probe)) = messages.pop_front_if(|(due, ..)| *due <= ms) {
                receiver.accept(at(ms), first, run, |_, _| {});
                receiver.on_probe(at(ms), probe);
            }
            if at(ms) >= receiver.report_by() {
                reports.push_back((ms + path_ms / 2, receiver.report()));
            }
        }
        let behind_ms = 5 * (1000 - sender.through().0);
        assert!(behind_ms < path_ms + note_ms + 40, "{behind_ms} ms behind on a path of {path_ms} ms");
    }
}

/// T3320. The source sends each item again once it is noted, but a station has shown the first copy by then.
#[test]
fn a_wait_that_a_copy_has_skipped_does_not_shorten_the_path() {
    let mut sender = Outbound::after(Seq(0), 99);
    for round in 0..10 {
        let (first, began) = (sender.next_unsent(), 200 * round);
        while sender.next_run(at(began), 1000, true, |n| (n < first + 40).then_some(&[0; 1000][..])).is_some()
        {
        }
        let hold = Hold { wait: at(began)..at(began + 190), is_certain: false };
        sender.on_held(first..sender.next_unsent(), hold);
        sender.on_received(
            at(began + 200),
            &Received { through: sender.next_unsent() - 1, ..Received::default() },
        );
    }
    assert_eq!((sender.path.get(), sender.through()), (Duration::from_millis(200), Seq(400)));
}

/// T12. Notes cross the same link as the items that are held for them.
#[test]
fn a_queue_that_delays_notes_does_not_feed_itself() {
    for (kbit, commit_every) in [(1000, 25), (4000, 10), (4000, 100), (10_000, 250)] {
        let (mut sender, mut receiver) = (Outbound::after(Seq(0), 0), Inbound::after(Seq(0)));
        let (mut held, mut messages) = (VecDeque::new(), VecDeque::new());
        let (mut free_at_us, mut noted_at) = (0, 0);
        for ms in 0..8000 {
            free_at_us = u64::max(free_at_us, 1000 * ms);
            assert!(free_at_us / 1000 - ms < 250, "{free_at_us} µs at {ms} ms, on {kbit} kbit/s");
            if ms % commit_every == 0 {
                noted_at = free_at_us / 1000 + 2;
            }
            while let Some((first, run)) = sender.next_run(at(ms), 1400, true, |_| Some(&[0; 1000][..])) {
                held.push_back((noted_at, ms, first, run, sender.probe()));
            }
            while let Some((_, since, first, run, probe)) = held.pop_front_if(|(due, ..)| *due <= ms) {
                let hold = Hold { wait: at(since)..at(ms), is_certain: true };
                sender.on_held(first..first + run.len() as u64, hold);
                free_at_us += 8000 * (run.len() as u64 * 1000 + 80) / kbit;
                messages.push_back((free_at_us / 1000 + 2, first, run, probe));
            }
            while let Some((_, first, run, probe)) = messages.pop_front_if(|(due, ..)| *due <= ms) {
                receiver.accept(at(ms), first, run, |_, _| {});
                receiver.on_probe(at(ms), probe);
            }
            if at(ms) >= receiver.report_by() {
                sender.on_received(at(ms), &receiver.report());
            }
        }
        assert!(sender.through().0 > kbit * 8 / 10, "{} items on {kbit} kbit/s", sender.through());
    }
}
