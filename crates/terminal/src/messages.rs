//! The messages of `docs/terminal-protocol.md`: JSON for control, binary for inputs and outputs.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use statite_protocol::wire::{Reason, Refusal};
use statite_protocol::{Digest, Ending, HostId, Missed, Piece, Removal, Seal, Seq, Term, Track};
use tungstenite::Message;

/// A headset that takes outputs in parts hears something every 0.7 s on a link of 24 kbit/s.
const PART_BYTES: usize = 2 << 10;

#[derive(Debug, PartialEq, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum FromHeadset {
    Open(Open),
    Echo {
        id: Seq,
    },
    Confirm {
        through: Seq,
    },
    Renew {
        token: String,
    },
    #[serde(skip)]
    Input {
        number: Seq,
        payload: Bytes,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Debug, PartialEq, Deserialize)]
pub(crate) struct Open {
    pub token: String,
    pub resume: Option<Resume>,
    /// Without `resume`: the headset takes the session's record of it, if there is one.
    pub afresh: Option<bool>,
    pub tracks: Option<Vec<Track>>,
    #[serde(default)]
    pub output_parts: bool,
    /// The headset promises to confirm each output soon after it has arrived.
    #[serde(default)]
    pub confirms: bool,
}

#[derive(Debug, PartialEq, Deserialize)]
pub(crate) struct Resume {
    pub acknowledged: Seq,
    pub outputs: Seq,
    #[serde(deserialize_with = "hexadecimal")]
    pub digest: Digest,
    pub seal: Option<SealText>,
}

/// A seal as 32 hexadecimal digits. The headset only hands it back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct SealText(pub Seal);

impl From<SealText> for String {
    fn from(SealText(seal): SealText) -> Self {
        format!("{:016x}{:016x}", seal.term.0, seal.proof)
    }
}

impl TryFrom<String> for SealText {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bits = u128::from_str_radix(&text, 16).ok().filter(|_| text.len() == 32);
        let bits = bits.ok_or("a seal is 32 hexadecimal digits")?;
        Ok(Self(Seal { term: Term((bits >> 64) as u64), proof: bits as u64 }))
    }
}

fn hexadecimal<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Digest, D::Error> {
    let text = String::deserialize(deserializer)?;
    let digest = u64::from_str_radix(&text, 16).ok().filter(|_| text.len() == 16);
    digest.map(Digest).ok_or_else(|| serde::de::Error::custom("a digest is 16 hexadecimal digits"))
}

#[derive(Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum ToHeadset {
    Opened { session: String, client: u32, site: String, max_payload: usize, window: usize },
    Moved { term: Term, host: HostId, seal: Option<SealText> },
    Failed { input: Seq, message: String, undone: bool },
    Pending { input: Seq },
    Settled { first: Seq, last: Seq },
    Acknowledged { through: Seq },
    Congested { congested: bool },
    Refused { reason: &'static str, message: String, saved_through: Seq, can_reopen: bool },
    Reopened,
    Alive { unanswered_ms: u64 },
    Position { acknowledged: Seq, outputs: Seq, digest: String, missed: Option<MissedOutputs> },
    Echo { id: Seq },
    Error(Fault),
}

#[derive(Debug, Serialize)]
pub(crate) struct MissedOutputs {
    reason: &'static str,
    after: Seq,
}

impl From<Missed> for MissedOutputs {
    fn from(Missed { why, after }: Missed) -> Self {
        Self { reason: name_of(why), after }
    }
}

fn name_of(removal: Removal) -> &'static str {
    match removal {
        Removal::Expired => "expired",
        Removal::FellBehind => "fell_behind",
        Removal::Barred => "barred",
    }
}

/// Why the terminal ends a connection. It says nothing about the session.
#[derive(Debug, Serialize)]
pub(crate) struct Fault {
    pub code: Code,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Code {
    BadMessage,
    BadToken,
    Displaced,
    Unavailable,
}

impl Code {
    pub fn because(self, message: impl ToString) -> Fault {
        Fault { code: self, message: message.to_string() }
    }
}

impl FromHeadset {
    /// `None` for the WebSocket's own control frames, and for a message of an unknown type.
    pub fn parse(message: Message) -> Result<Option<Self>, Fault> {
        match message {
            Message::Text(text) => {
                let message = serde_json::from_str(&text).map_err(|e| Code::BadMessage.because(e))?;
                Ok(Some(message).filter(|it| *it != Self::Unknown))
            }
            Message::Binary(mut payload) => match payload.try_get_u64() {
                Ok(number) => Ok(Some(Self::Input { number: Seq(number), payload })),
                Err(_) => Err(Code::BadMessage.because("an input starts with its number, in 8 bytes")),
            },
            _ => Ok(None),
        }
    }
}

impl From<ToHeadset> for Message {
    fn from(message: ToHeadset) -> Self {
        Self::text(serde_json::to_string(&message).expect("these types have only string keys"))
    }
}

impl From<Refusal> for ToHeadset {
    fn from(refusal: Refusal) -> Self {
        let reason = match refusal.reason {
            Reason::NoHostInRange => "no_host_in_range",
            Reason::Unreachable => "unreachable",
            Reason::Recovering => "recovering",
            Reason::Suspended(_) | Reason::Disputed { .. } => "suspended",
            Reason::Overloaded | Reason::Behind => "overloaded",
            Reason::TooManyClients => "too_many_clients",
            Reason::Ended(Ending::Closed) => "closed",
            Reason::Ended(Ending::Discarded) => "discarded",
            Reason::Ended(Ending::Lost) => "lost",
            Reason::Removed(removal) => name_of(removal),
            Reason::OutOfStep { .. } => "out_of_step",
            Reason::Displaced { .. } => "displaced",
        };
        let (message, can_reopen) = (refusal.reason.to_string(), refusal.can_reopen());
        Self::Refused { reason, message, saved_through: refusal.saved_through, can_reopen }
    }
}

/// The messages that carry one output. `digest` covers every output up to and including this one.
pub(crate) fn output(
    number: Seq,
    digest: Digest,
    payload: &[u8],
    in_parts: bool,
) -> impl Iterator<Item = Message> {
    let parts = if in_parts { payload.len().saturating_sub(1) / PART_BYTES } else { 0 };
    let (parts, rest) = payload.split_at(parts * PART_BYTES);
    let parts = parts.chunks(PART_BYTES).map(|part| [&[0xff; 8], part].concat());
    parts.chain([[&number.0.to_be_bytes(), &digest.0.to_be_bytes(), rest].concat()]).map(Message::binary)
}

/// It begins with the number that no output has.
pub(crate) fn piece(piece: &Piece) -> Message {
    let marks = [piece.track.number(), piece.is_last.into()];
    Message::binary([&[0; 8], &piece.number.0.to_be_bytes(), &marks[..], &piece.bytes].concat())
}
