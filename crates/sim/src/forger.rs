//! Corruption of messages in flight, for fuzzing. No seed draws it: it is outside the fault model,
//! and all that is asked of its victims is that they do not crash.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_protocol::wire;

use crate::network::End;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    ClientToHost,
    HostToClient,
    HostToHost,
}

type Forge = Box<dyn FnMut(&mut Vec<u8>)>;

/// Sees the bytes of each message on one channel, and may put others in their place.
pub(crate) struct Forger {
    channel: Channel,
    forge: Forge,
}

impl Forger {
    /// What arrives instead of `message`, unless that no longer decodes.
    pub fn pass<M: Serialize + DeserializeOwned>(&mut self, from: End, to: End, message: M) -> Option<M> {
        let channel = match (from, to) {
            (End::Terminal(_), _) => Channel::ClientToHost,
            (_, End::Terminal(_)) => Channel::HostToClient,
            _ => Channel::HostToHost,
        };
        if channel != self.channel {
            return Some(message);
        }
        let mut bytes = wire::encode(&message).into();
        (self.forge)(&mut bytes);
        wire::decode(&bytes).ok()
    }
}

impl World {
    /// Runs for `span`, or until a promise breaks, while `forge` rewrites the messages on `channel`.
    pub fn run_forged(mut self, span: Duration, channel: Channel, forge: impl FnMut(&mut Vec<u8>) + 'static) {
        self.forger = Some(Forger { channel, forge: Box::new(forge) });
        self.run_while(|world| world.agenda.now() < span).ok();
    }
}
