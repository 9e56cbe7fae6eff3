//! Reading the app's outputs.

use maintenance_format::{Head, Reading};
use statite_membrane::Reading as Item;
use statite_protocol::{ClientId, Seq};

/// What the turn that emitted an output was handling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Welcome {
        client: ClientId,
    },
    Receipt {
        client: ClientId,
        input: Seq,
    },
    /// The receipt for [`FINAL_INPUT`](crate::FINAL_INPUT). Its digest covers the whole state.
    Final {
        client: ClientId,
        input: Seq,
    },
    Overlay,
    Answered {
        effect: Seq,
        status: u16,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub kind: Kind,
    /// The number of its turn in the session's history, from 1.
    pub turn: u64,
    pub digest: u64,
    /// An overlay's picture, or an answer's body.
    pub body: &'a [u8],
    readings: &'a [Reading],
}

impl<'a> Output<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (head, rest) = bytes.split_at_checked(size_of::<Head>())?;
        let head: Head = bytemuck::pod_read_unaligned(head);
        let (readings, body) = rest.split_at_checked(usize::from(head.readings) * size_of::<Reading>())?;
        let (client, number) = (ClientId(head.client), Seq(head.number));
        let kind = match head.kind {
            Head::WELCOME => Kind::Welcome { client },
            Head::RECEIPT | Head::SHARED => Kind::Receipt { client, input: number },
            Head::FINAL => Kind::Final { client, input: number },
            Head::OVERLAY => Kind::Overlay,
            Head::ANSWERED => Kind::Answered { effect: number, status: head.status },
            _ => return None,
        };
        Some(Self {
            kind,
            turn: head.turn,
            digest: head.digest,
            body,
            readings: bytemuck::cast_slice(readings),
        })
    }

    /// What the turn's host calls returned, in order.
    pub fn readings(&self) -> impl Iterator<Item = Item<'a>> + use<'a> {
        self.readings.iter().filter_map(|reading| match reading.call {
            Reading::CLOCK => Some(Item::Clock(u64::from_le_bytes(reading.value))),
            Reading::RANDOM => Some(Item::Random(&reading.value)),
            Reading::PROBE => Some(Item::Probe(u64::from_le_bytes(reading.value))),
            _ => None,
        })
    }
}
