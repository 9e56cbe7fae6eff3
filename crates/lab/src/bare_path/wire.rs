//! A probe's datagram: a header, its keyed hash, and padding on the way out.

const PROBE_BYTES: usize = 1000;
const HEADER_BYTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Leg {
    ToSource,
    ToFollower,
    FromFollower,
    FromSource,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Header {
    pub leg: Leg,
    pub path: u8,
    /// A probe is due this many milliseconds after the first.
    pub number: u32,
}

impl Header {
    pub fn encode(self, key: &[u8; 32]) -> Vec<u8> {
        let mut datagram = vec![self.leg as u8, self.path];
        datagram.extend(self.number.to_le_bytes());
        datagram.extend(blake3::keyed_hash(key, &datagram).as_bytes());
        if matches!(self.leg, Leg::ToSource | Leg::ToFollower) {
            datagram.resize(PROBE_BYTES, 0xa5);
        }
        datagram
    }

    /// `None` if the datagram is malformed or belongs to another run.
    pub fn decode(datagram: &[u8], key: &[u8; 32]) -> Option<Self> {
        let (header, rest) = datagram.split_first_chunk::<HEADER_BYTES>()?;
        let [leg, path, number @ ..] = *header;
        let legs = [Leg::ToSource, Leg::ToFollower, Leg::FromFollower, Leg::FromSource];
        let decoded = Self { leg: *legs.get(usize::from(leg))?, path, number: u32::from_le_bytes(number) };
        (blake3::keyed_hash(key, header) == *rest.first_chunk::<32>()?).then_some(decoded)
    }
}
