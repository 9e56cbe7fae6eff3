//! The simulated app's live data.

use bytes::Bytes;
use statite_protocol::{Digest, Emission, Event, Track, Transient};

/// The arguments of a session whose app emits transient outputs and follows presence, beside its jobs.
pub const WITH_LIVE_DATA: &[u8] = b"jobs and live data";

pub fn track(number: u64) -> Track {
    Track::try_from((number % 3) as u32).expect("there are more tracks than these")
}

/// What a turn that has left this state emits. Each byte follows from the state, so a piece out of place shows.
pub fn transient(event: &Event, state: Digest) -> Emission {
    let roll = |what: &str| state.chain(what.as_bytes()).0;
    let sender = if let Event::Input { client, .. } = event { Some(*client) } else { None };
    let words = [0, 1, 1, 1, 1, 10, 100, 500][roll("length") as usize % 8];
    Emission::Transient(Transient {
        to: sender.filter(|_| roll("to").is_multiple_of(2)),
        track: track(roll("track")),
        is_dependent: !roll("dependent").is_multiple_of(4),
        payload: Bytes::from_iter((0..words).flat_map(|word| state.0.wrapping_add(word).to_le_bytes())),
    })
}
