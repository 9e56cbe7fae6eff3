//! Passes operators' calls on to the stations that have dialled this host, and their replies back. It remembers nothing.

use std::net::SocketAddr;

use statite_admin::{LANE, Relayed, Reply, StationCall, StationReply};
use statite_net::{Duplicate, Endpoint, Lane, Peer, StationId};
use statite_protocol::wire;

pub(super) fn connected(endpoint: &Endpoint) -> Reply {
    let station = |peer| if let Peer::Station(station) = peer { Some(station) } else { None };
    Reply::ConnectedStations(endpoint.peers().filter_map(station).collect())
}

/// Returns a refusal if the call cannot be sent.
pub(super) fn pass_call(
    endpoint: &mut Endpoint,
    from: Peer,
    to: StationId,
    message: StationCall,
) -> Option<Reply> {
    let (operator, message) = match (from, message) {
        (Peer::Api(number), StationCall::Request(request)) => (number, StationCall::ApiRequest(request)),
        (Peer::Operator(number) | Peer::Api(number), message) => (number, message),
        _ => return None,
    };
    let sent =
        endpoint.send(Peer::Station(to), Lane::STATION_CALLS, wire::encode(&Relayed { operator, message }));
    sent.err().map(|error| Reply::Refused(format!("cannot call station {to}: {error}")))
}

pub(crate) fn pass_reply(endpoint: &mut Endpoint, from: Peer, reply: Relayed<StationReply>) {
    let Relayed { operator, mut message } = reply;
    if let StationReply::Info(info) = &mut message {
        info.is_duplicated = endpoint.duplicate_of(from) == Duplicate::Heard;
    }
    let caller = if endpoint.is_connected(Peer::Api(operator)) { Peer::Api } else { Peer::Operator };
    // It fails only if the caller has given up.
    let _ = endpoint.send(caller(operator), LANE, wire::encode(&Reply::Station(message)));
}

/// Gives a station's address to the others of its site, so that they can call it.
pub(crate) fn pass_address(endpoint: &mut Endpoint, from: StationId, address: SocketAddr) {
    let is_other = |peer: &Peer| matches!(*peer, Peer::Station(it) if it.site == from.site && it != from);
    for other in Vec::from_iter(endpoint.peers().filter(is_other)) {
        // The station repeats it for as long as it is needed.
        let _ = endpoint.send(other, Lane::STATION_ADDRESSES, wire::encode(&(from, address)));
    }
}
