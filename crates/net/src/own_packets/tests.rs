use proptest::prelude::*;

use super::*;
use crate::merge::Merge;

const MS: Duration = Duration::from_millis(1);
const PATH: Path = Path { packet_size: 1200, min_rtt: MS, window: 8 << 20, lost_packets: 0 };

struct Secret(u8);

impl Exporter for Secret {
    fn export(&self, context: &[u8]) -> Option<[u8; 16]> {
        blake3::keyed_hash(&[self.0; 32], context).as_bytes().first_chunk().copied()
    }
}

/// Both ends of a connection. `sender` has one lane, whose stream is `stream`.
struct Ends {
    sender: OwnPackets,
    receiver: OwnPackets,
    now: Instant,
    numbered: u64,
    stream: VecDeque<(u64, Bytes)>,
    merge: Merge,
    delivered: Vec<Bytes>,
}

fn packets_of(end: &mut OwnPackets, now: Instant) -> Vec<BytesMut> {
    let mut packets = Vec::new();
    end.transmit(&Secret(1), now, |all, size| packets.extend(all.chunks(size.into()).map(BytesMut::from)));
    packets
}

impl Ends {
    fn open() -> Self {
        let now = Instant::now();
        let [sender, receiver] =
            [Side::Client, Side::Server].map(|side| OwnPackets::new(&Secret(1), side, PATH, now).unwrap());
        let (stream, merge, delivered) = Default::default();
        let mut ends = Self { sender, receiver, now, numbered: 0, stream, merge, delivered };
        assert!(ends.probe(PROBE_EVERY, REPORT_MESSAGES_WITHIN));
        ends
    }

    /// Returns whether the sender has opened.
    fn probe(&mut self, after: Duration, round_trip: Duration) -> bool {
        self.now += after;
        self.sender.try_to_open(self.now, || PATH);
        self.flush().into_iter().for_each(|packet| self.arrive(packet));
        self.report_after(round_trip);
        self.sender.try_to_open(self.now, || PATH);
        self.sender.is_open()
    }

    fn send(&mut self, message: Bytes) {
        if self.sender.takes(message.len()) {
            self.sender.push_message(Lane(2), self.numbered, message, self.now);
        } else {
            self.sender.pause(self.now);
            self.stream.extend(self.sender.take_unreported().map(|it| (it.number, it.bytes)));
            self.stream.push_back((self.numbered, message));
        }
        self.numbered += 1;
    }

    fn flush(&mut self) -> Vec<BytesMut> {
        self.sender.pause_if_late(self.now);
        self.stream.extend(self.sender.take_unreported().map(|it| (it.number, it.bytes)));
        packets_of(&mut self.sender, self.now)
    }

    fn arrive(&mut self, packet: BytesMut) {
        self.receiver.receive(&Secret(1), packet, self.now, |_, number, message| {
            self.merge.on_message(number, message, |it| self.delivered.push(it))
        });
    }

    fn read_stream(&mut self, most: usize) {
        for (number, message) in self.stream.drain(..most.min(self.stream.len())) {
            assert!(
                self.merge.on_message(number, message, |it| self.delivered.push(it)),
                "{number} is early"
            );
        }
    }

    fn report_after(&mut self, time: Duration) {
        self.now += time;
        for packet in packets_of(&mut self.receiver, self.now) {
            self.sender.receive(&Secret(1), packet, self.now, |_, _, _| unreachable!());
        }
    }

    fn datagram(&mut self, bytes: &[u8]) -> BytesMut {
        self.sender.push_datagram([&[], bytes]);
        self.flush().pop().unwrap()
    }

    fn datagrams(&mut self) -> Vec<Bytes> {
        std::iter::from_fn(|| self.receiver.next_datagram()).collect()
    }
}

#[derive(Clone, Debug)]
enum Step {
    Send(usize),
    Flush,
    /// Every packet in flight arrives in order, but for one that is lost.
    Arrive(Option<usize>),
    /// Any packet that has ever left.
    Replay(prop::sample::Index),
    ReadStream(usize),
    Report,
    Wait,
    Probe,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => prop_oneof![0..40_usize, 1100..1250_usize, 0..9000_usize].prop_map(Step::Send),
        1 => Just(Step::Send(LARGEST_MESSAGE + 1)),
        8 => Just(Step::Flush),
        8 => prop::option::weighted(0.15, 0..4_usize).prop_map(Step::Arrive),
        2 => any::<prop::sample::Index>().prop_map(Step::Replay),
        4 => (0..9_usize).prop_map(Step::ReadStream),
        4 => Just(Step::Report),
        1 => Just(Step::Wait),
        4 => Just(Step::Probe),
    ]
}

proptest! {
    #[test]
    fn each_message_arrives_once_and_in_order_whatever_becomes_of_packets(steps in prop::collection::vec(step(), 0..200)) {
        let (mut ends, mut sent, mut packets, mut arrived) = (Ends::open(), Vec::new(), Vec::new(), 0);
        for step in steps {
            match step {
                Step::Send(size) => {
                    sent.push(Bytes::from_iter((0..size).map(|at| (at + sent.len()) as u8)));
                    ends.send(sent[sent.len() - 1].clone());
                }
                Step::Flush => packets.extend(ends.flush()),
                Step::Arrive(lost) => {
                    let kept = packets[arrived..].iter().enumerate().filter(|it| Some(it.0) != lost);
                    kept.for_each(|(_, packet)| ends.arrive(packet.clone()));
                    arrived = packets.len();
                }
                Step::Replay(which) if !packets.is_empty() => ends.arrive(which.get(&packets).clone()),
                Step::Replay(_) => {}
                Step::ReadStream(most) => ends.read_stream(most),
                Step::Report => ends.report_after(REPORT_MESSAGES_WITHIN),
                Step::Wait => ends.now += 10 * MS,
                Step::Probe if !ends.sender.is_open() => {
                    packets.extend(ends.flush());
                    ends.probe(PAUSE_AFTER_LOSS, REPORT_MESSAGES_WITHIN);
                }
                Step::Probe => {}
            }
        }
        ends.now += 100 * MS;
        ends.flush();
        ends.read_stream(usize::MAX);
        prop_assert!(ends.delivered == sent);
        prop_assert_eq!(ends.sender.unreported_bytes, 0);
    }

    /// Only the peer can seal these. Small bytes make plausible lanes, numbers and lengths.
    #[test]
    fn malformed_records_deliver_no_more_than_they_hold_and_spoil_no_later_datagram(
        records in prop::collection::vec(
            (
                prop::sample::select(&[Kind::Message, Kind::Continuation, Kind::Probe][..]),
                prop::collection::vec(prop_oneof![12 => Just(0), 2 => 0..9_u8, 1 => any::<u8>()], 0..24),
            ),
            0..40,
        ),
    ) {
        let mut ends = Ends::open();
        for (kind, bytes) in &records {
            ends.sender.writer.push(*kind, [&[], bytes]);
        }
        ends.sender.push_datagram([&[], b"sound"]);
        ends.flush().into_iter().for_each(|packet| ends.arrive(packet));
        let held: usize = records.iter().map(|it| it.1.len()).sum();
        prop_assert!(ends.delivered.iter().map(Bytes::len).sum::<usize>() <= held);
        prop_assert_eq!(ends.datagrams(), [&b"sound"[..]]);
    }
}

#[test]
fn a_sound_path_needs_no_stream_through_many_keys() {
    let mut ends = Ends::open();
    for size in (0..3000).step_by(7) {
        ends.send(vec![size as u8; size].into());
        ends.flush().into_iter().for_each(|packet| ends.arrive(packet));
        ends.report_after(REPORT_MESSAGES_WITHIN);
        assert_eq!(ends.delivered.pop().unwrap(), vec![size as u8; size]);
    }
    assert!(ends.sender.sent > 500 && ends.stream.is_empty());
    assert_eq!([ends.sender.deadline(), ends.receiver.deadline()], [None; 2]);
}

#[test]
fn a_datagram_arrives_once_even_if_it_is_overtaken_or_replayed() {
    let mut ends = Ends::open();
    let [first, second] = [b"1", b"2"].map(|bytes| ends.datagram(bytes));
    [&second, &second, &first, &first, &second].into_iter().for_each(|packet| ends.arrive(packet.clone()));
    assert_eq!(ends.datagrams(), [&b"2"[..], b"1"]);
}

#[test]
fn a_packet_that_is_changed_cut_reflected_or_of_another_connection_has_no_effect() {
    let mut ends = Ends::open();
    let (packet, report) = (ends.datagram(b"secret"), ends.receiver.reader.report);
    assert!(!packet.windows(6).any(|it| it == b"secret"));
    for at in 0..packet.len() {
        let mut changed = packet.clone();
        changed[at] ^= 0x41;
        ends.arrive(changed);
        ends.arrive(packet[..at].into());
    }
    assert_eq!((ends.datagrams().len(), ends.receiver.reader.report), (0, report));
    let mut stranger = OwnPackets::new(&Secret(2), Side::Server, PATH, ends.now).unwrap();
    for other in [&mut stranger, &mut ends.sender] {
        other.receive(&Secret(2), packet.clone(), ends.now, |_, _, _| unreachable!());
        assert_eq!(other.next_datagram(), None);
    }
    ends.arrive(packet);
    assert_eq!(ends.datagrams(), [&b"secret"[..]]);
}

#[test]
fn a_gap_is_reported_at_once_and_pauses_the_sender_for_long() {
    let mut ends = Ends::open();
    ends.send("lost".into());
    ends.flush();
    let later = ends.datagram(b"later");
    ends.arrive(later);
    ends.report_after(Duration::ZERO);
    ends.flush();
    assert_eq!(ends.stream, [(0, "lost".into())]);
    assert!(!ends.probe(PAUSE_AFTER_LOSS / 2, REPORT_MESSAGES_WITHIN));
    assert!(ends.probe(PAUSE_AFTER_LOSS / 2, REPORT_MESSAGES_WITHIN));
}

#[test]
fn a_path_with_a_queue_or_with_losses_is_left_to_quic() {
    let mut ends = Ends::open();
    ends.sender.pause(ends.now);
    assert!(!ends.probe(PROBE_EVERY, 20 * MS));
    ends.now += 2 * PROBE_EVERY;
    ends.sender.try_to_open(ends.now, || Path { lost_packets: 1, ..PATH });
    assert!(ends.flush().is_empty() && !ends.probe(2 * PROBE_EVERY, REPORT_MESSAGES_WITHIN));
}

/// A message in each millisecond, of which the peer reads none. Returns the packets.
fn send_to_stalled_peer(ends: &mut Ends, milliseconds: u32) -> Vec<BytesMut> {
    let send = |_| {
        ends.now += MS;
        ends.send("entry".into());
        ends.flush()
    };
    (0..milliseconds).flat_map(send).collect()
}

#[test]
fn a_busy_connection_sends_nothing_twice_while_its_peer_waits_for_a_core() {
    let mut ends = Ends::open();
    let packets = send_to_stalled_peer(&mut ends, 60);
    assert!(ends.sender.is_report_overdue(ends.now));
    packets.into_iter().for_each(|packet| ends.arrive(packet));
    ends.report_after(REPORT_MESSAGES_WITHIN);
    ends.flush();
    assert!(ends.sender.is_open() && ends.stream.is_empty() && !ends.sender.is_unanswered());
    assert_eq!(ends.delivered.len(), 60);
}

#[test]
fn the_streams_take_over_soon_after_a_last_message_and_later_on_a_busy_connection() {
    for (sending, idle) in [(1, 11), (30, 11), (92, 0)] {
        let mut ends = Ends::open();
        send_to_stalled_peer(&mut ends, sending);
        ends.now += idle * MS;
        ends.flush();
        assert_eq!(ends.stream.len(), sending as usize);
    }
}
