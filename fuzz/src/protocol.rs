//! Protocol messages, fed to real nodes and clients. Bytes from nowhere would be dropped for naming
//! no session or member, so the input instead edits the traffic of a simulated cluster.

use std::collections::VecDeque;
use std::time::Duration;

use statite_protocol::wire::{self, Request, Response};
use statite_protocol::{Driver, HostId, MemberId, Needs, SessionSpec, Settings, Time};
use statite_sim::{Channel, Plan, Trace, World};

use crate::{SEPARATOR, pieces};

/// Long enough for handovers, and for the first faults and recoveries.
const SPAN: Duration = Duration::from_secs(3);

pub fn client_messages(data: &[u8]) {
    forge(Channel::ClientToHost, data);
}

pub fn host_messages(data: &[u8]) {
    forge(Channel::HostToClient, data);
}

pub fn peer_messages(data: &[u8]) {
    forge(Channel::HostToHost, data);
}

/// Lets `skip` messages by, then puts `with` in the place of `remove` bytes of the next.
struct Edit {
    skip: u8,
    at: u8,
    remove: u8,
    with: Vec<u8>,
}

fn forge(channel: Channel, data: &[u8]) {
    let Some((&seed, data)) = data.split_first() else { return };
    let edit = |piece: &[u8]| {
        let (&[skip, at, remove], with) = piece.split_first_chunk()?;
        Some(Edit { skip, at, remove, with: with.to_vec() })
    };
    let mut edits: VecDeque<Edit> = pieces(data).filter_map(edit).collect();
    let plan = Plan { span: SPAN, longest_input: 20, ..Plan::draw(seed.into()) };
    World::new(plan, Trace::off()).run_forged(SPAN, channel, move |bytes| {
        if let Some(edit) = edits.pop_front_if(|edit| edit.skip == 0) {
            let start = usize::from(edit.at) % bytes.len();
            bytes.splice(start..bytes.len().min(start + usize::from(edit.remove)), edit.with);
        } else if let Some(edit) = edits.front_mut() {
            edit.skip -= 1;
        }
    });
}

/// Edits that turn a small number into zero, a larger one, or the largest.
pub fn forgeries() -> Vec<Vec<u8>> {
    let numbers: [&[u8]; 3] = [&[0], &[100], &[255, 255, 255, 255, 255, 255, 255, 255, 255, 1]];
    let forgery = |seed: u8| {
        let edit = |n: u8| [&[5 + seed, (seed + 7 * n) % 60, 1], numbers[usize::from(seed + n) % 3]].concat();
        [vec![seed], (0..8).map(edit).collect::<Vec<_>>().join(SEPARATOR)].concat()
    };
    (0..30).map(forgery).collect()
}

pub fn operator_messages(data: &[u8]) {
    let (mut node, mut now) = (fresh_node(), Time::ZERO);
    for piece in pieces(data) {
        wire::decode::<Response>(piece).ok();
        if let Ok(request) = wire::decode(piece) {
            node.operate(now, request);
        }
        node.poll(now, &mut Vec::new());
        now = now + Duration::from_millis(300);
    }
}

fn fresh_node() -> Driver {
    Driver::new(HostId(0), Settings::default(), 1, Vec::new(), Time::ZERO)
}

/// One that a fresh node would found.
pub fn spec() -> SessionSpec {
    let reserve = Request::Reserve(Needs::default());
    let Response::Reserved(first) = fresh_node().operate(Time::ZERO, reserve) else {
        unreachable!("an empty host has room")
    };
    let founders = [first, MemberId::new(HostId(1), 0), MemberId::new(HostId(2), 0)];
    SessionSpec {
        name: "a".into(),
        site: "farm".parse().unwrap(),
        bundle: [0; 32],
        args: "b".into(),
        founders,
        ancestors: Vec::new(),
        kept_id: None,
        first_version: statite_protocol::ProtocolVersion::SEVEN,
    }
}

pub fn requests() -> Vec<Vec<u8>> {
    let spec = spec();
    let session = spec.id();
    let requests = [
        Request::Reserve(Needs::default()),
        Request::Found(spec),
        Request::Move { session, to: Some(HostId(1)) },
        Request::Drain(true),
        Request::Status,
        Request::Close { session, force: false },
        Request::Resume { session, resume: Default::default() },
        Request::EndSuspension { session, position: Default::default(), drops_event: true },
    ];
    vec![requests.map(|request| wire::encode(&request)).join(SEPARATOR)]
}
