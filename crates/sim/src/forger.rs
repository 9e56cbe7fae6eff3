//! Corruption of messages in flight, for fuzzing. No seed draws it: it is outside the fault model, and the only
//! requirement is that receivers do not crash.

use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_protocol::wire;

use crate::network::End;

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
    pub fn new(channel: Channel, forge: impl FnMut(&mut Vec<u8>) + 'static) -> Self {
        Self { channel, forge: Box::new(forge) }
    }

    /// What arrives instead of `message`, unless that no longer decodes.
    pub fn pass<M: Serialize + DeserializeOwned>(&mut self, from: End, to: End, message: M) -> Option<M> {
        let channel = match (from, to) {
            (End::Terminal(_) | End::AtStation { .. }, _) => Channel::ClientToHost,
            (_, End::Terminal(_) | End::AtStation { .. }) => Channel::HostToClient,
            (End::Station(_), _) | (_, End::Station(_)) => return Some(message),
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
