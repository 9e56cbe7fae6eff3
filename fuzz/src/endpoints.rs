//! What a peer that has been admitted can send to a real endpoint: envelopes and control datagrams.

#[path = "../../crates/net/tests/common/mod.rs"]
mod common;
#[path = "../../crates/net/src/merge.rs"]
mod merge;

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use statite_net::{CellId, ClusterKey, Config, Event, Forwarding, HostId, Lane, Shared};

use self::common::{A, B, Party, Path, any_port, config, grant, numbered, run};
use crate::{SEPARATOR, pieces};

const LANE: Lane = Lane(5);
const MESSAGES: usize = 4;

/// Each piece picks a true envelope and flips bits of it, and a forwarder passes that on while the direct path is cut.
/// Whatever it does, the receiver must get the sender's messages once each, in order.
pub fn envelope(data: &[u8]) {
    merge_sealed(data);
    let key = ClusterKey::generate();
    let mut receiver = Party::new(config(&key, key.host(B), any_port(), &[]));
    let address = receiver.endpoint.local_address();
    let path = Path::to(address, Duration::ZERO);
    let mut sender = Party::new(config(&key, key.host(A), any_port(), &[(B, path.address)]));
    let (site, book) = (grant().site, [(A, sender.endpoint.local_address()), (B, address)]);
    let mut forwarder = Party::new(config(&key, key.forwarder(site, CellId::FIRST), any_port(), &book));
    let mut parties = [&mut sender, &mut forwarder, &mut receiver];
    connect(&mut parties, &[(0, B), (1, A), (1, B)]);

    let sent: Vec<_> = (0..MESSAGES).map(|number| numbered(number, 10)).collect();
    for (number, message) in sent.iter().enumerate() {
        let way = Forwarding { site, via: B, flow: 0 };
        parties[0].endpoint.send_forwarded(B, LANE, message.clone(), way).expect("the queue is empty");
        // The first has no copy, and the others' copies wait for it.
        if number == 0 {
            run(reborrow(&mut parties), |[.., receiver]| !receiver.messages(LANE).is_empty());
            path.lose(100);
        }
    }
    run(reborrow(&mut parties), |[_, forwarder, _]| forwarder.messages(LANE).len() == MESSAGES - 1);
    let envelopes = parties[1].messages(LANE);
    for (&[which, cut], flips) in pieces(data).filter_map(<[u8]>::split_first_chunk) {
        let mut forged = envelopes[usize::from(which) % envelopes.len()].to_vec();
        forged.resize(flips.len().max(forged.len().saturating_sub(cut.into())), 0);
        forged.iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
        // An honest forwarder would drop some that a dishonest one sends.
        if !parties[1].endpoint.forward(A, forged.clone().into()) {
            parties[1].endpoint.send(B, LANE, forged).expect("the queue has room");
        }
    }
    parties[1].endpoint.flush();
    run(reborrow(&mut parties), |[_, forwarder, _]| forwarder.endpoint.is_settled(B));

    path.lose(0);
    let last = Bytes::from("the end");
    parties[0].endpoint.send(B, LANE, last.clone()).expect("the queue has room");
    run(parties, |[.., receiver]| receiver.messages(LANE).contains(&last));
    assert_eq!(receiver.messages(LANE), [sent, vec![last]].concat());
}

/// Only the sender can seal a header, so absurd numbers are given straight to the code behind the seal.
fn merge_sealed(data: &[u8]) {
    let mut next = 0;
    let mut merge = merge::Merge::default();
    for piece in pieces(data) {
        match postcard::from_bytes(piece) {
            Ok((after, number)) if after < number => merge.on_copy(number, after, Bytes::from("copy"), drop),
            other => {
                let number = other.map_or(next, |(_, number)| number);
                assert_eq!(merge.on_message(number, Bytes::new(), drop), number <= next);
                next += u64::from(number == next);
            }
        }
    }
}

pub fn envelopes() -> Vec<Vec<u8>> {
    let flip = |at| [vec![1, 0], vec![0; at], vec![1]].concat();
    let fields = [0, 4, 8, 12, 13, 21, 29].map(flip).join(SEPARATOR);
    vec![[[2, 0], [1, 0], [0, 0], [1, 0]].join(SEPARATOR), fields, vec![0, 20]]
}

/// Two hosts take turns to send the pieces, so that their clocks can agree with each other.
pub fn control(data: &[u8]) {
    let (key, shared) = (ClusterKey::generate(), Shared::with_wall_clock(|| SystemTime::UNIX_EPOCH + NOW));
    let mut host =
        Party::new(Config { shared: shared.clone(), ..config(&key, key.host(B), any_port(), &[]) });
    let book = [(B, host.endpoint.local_address())];
    let [mut first, mut second] =
        [A, HostId(3)].map(|id| Party::new(config(&key, key.host(id), any_port(), &book)));
    let mut parties = [&mut first, &mut second, &mut host];
    connect(&mut parties, &[(0, B), (1, B)]);
    for (number, piece) in pieces(data).enumerate().take(32) {
        let caller = &mut parties[number % 2].endpoint;
        caller.forge_control(B, piece);
        caller.send(B, LANE, Bytes::new()).expect("the queue is empty");
        // A time by which the credentials have expired ends the connections.
        run(reborrow(&mut parties), |parties| {
            parties[2].messages(LANE).len() > number || parties.iter().any(|it| it.was_disconnected())
        });
        let _ = (shared.time(), shared.doubts_time());
    }
}

const NOW: Duration = Duration::from_secs(1_800_000_000);

/// Each is a variant's number and its fields. A time is encoded as a duration is.
pub fn controls() -> Vec<Vec<u8>> {
    fn encode(message: impl serde::Serialize) -> Vec<u8> {
        postcard::to_stdvec(&message).expect("tuples can be encoded")
    }
    let conversation = |clock: Duration| {
        let answer = encode((1_u8, Duration::ZERO, clock, Some(clock)));
        let renewal = encode((2_u8, vec![0x30_u8; 40], vec![0_u8; 64]));
        [encode((0_u8, Duration::ZERO, clock)), answer.clone(), answer, renewal, encode((3_u8, [0_u8; 32]))]
            .join(SEPARATOR)
    };
    [NOW, Duration::ZERO, Duration::from_secs(1 << 40), Duration::from_secs(i64::MAX as u64)]
        .map(conversation)
        .into()
}

/// Each call is a party's index and the host that it dials.
fn connect(parties: &mut [&mut Party; 3], calls: &[(usize, HostId)]) {
    run(reborrow(parties), |parties| {
        calls.iter().for_each(|&(from, to)| parties[from].endpoint.connect(to).expect("it is in the book"));
        let events = parties.iter().flat_map(|party| &party.events);
        events.filter(|event| matches!(event, Event::Connected(_))).count() >= 2 * calls.len()
    });
}

fn reborrow<'a>(parties: &'a mut [&mut Party; 3]) -> [&'a mut Party; 3] {
    parties.each_mut().map(|party| &mut **party)
}
