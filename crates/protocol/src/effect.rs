//! An app's calls to outside services, and what it is told of their answers.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Event, MAX_PAYLOAD, Seq, wire};

/// The largest body of a request or of an answer.
pub const MAX_BODY: usize = 64 << 20;
/// An answer over [`MAX_PAYLOAD`] is logged in parts of this size, so that no input waits behind more.
pub const ANSWER_PART: usize = 32 << 10;

/// The default is the service without a name, whose address is in the app's manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct ServiceName(Option<Arc<str>>);

impl ServiceName {
    pub fn new(name: &str) -> Self {
        Self((!name.is_empty()).then(|| name.into()))
    }

    pub fn name(&self) -> Option<&str> {
        self.0.as_deref()
    }
}

impl From<String> for ServiceName {
    fn from(name: String) -> Self {
        Self::new(&name)
    }
}

impl From<ServiceName> for String {
    fn from(service: ServiceName) -> Self {
        service.name().unwrap_or_default().into()
    }
}

impl fmt::Display for ServiceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.name() {
            Some(name) => write!(f, "the service `{name}`"),
            None => f.write_str("the outside service"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Method {
    #[default]
    Post,
    Get,
    Head,
    Put,
    Patch,
    Delete,
    Options,
}

impl Method {
    pub fn named(name: &str) -> Option<Self> {
        let all = [Self::Post, Self::Get, Self::Head, Self::Put, Self::Patch, Self::Delete, Self::Options];
        all.into_iter().find(|method| method.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Post => "POST",
            Self::Get => "GET",
            Self::Head => "HEAD",
            Self::Put => "PUT",
            Self::Patch => "PATCH",
            Self::Delete => "DELETE",
            Self::Options => "OPTIONS",
        }
    }
}

/// A call to a service that the app's manifest grants.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effect {
    pub service: ServiceName,
    pub method: Method,
    pub path: String,
    pub headers: Vec<(String, String)>,
    /// The body's first [`MAX_PAYLOAD`] bytes.
    pub body: Bytes,
    /// What follows them. Ledgers and requests share these pieces, and never copy them.
    pub rest: Vec<Bytes>,
    /// How many bytes of the body are still in the app's memory. It is not called until they have come.
    pub missing: u32,
    /// How much of the answer's body the app takes. With `None` that is [`MAX_PAYLOAD`], and it gets no headers.
    pub answer_limit: Option<u32>,
}

impl Effect {
    /// To the service without a name.
    pub fn post(path: impl Into<String>, body: Bytes) -> Self {
        Self { path: path.into(), body, ..Self::default() }
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Bytes> {
        [&self.body].into_iter().chain(&self.rest)
    }

    /// Chains all but `body`. Logs hold the result, so for what [`post`](Self::post) makes it must stay the path alone.
    pub(crate) fn digest_after(&self, digest: Digest) -> Digest {
        let Self { service, method, path, headers, body: _, rest, missing, answer_limit } = self;
        let options = answer_limit.map(|it| wire::encode_for_hash(&(service, method, headers, missing, it)));
        options.iter().chain(rest).fold(digest.chain(path.as_bytes()), |digest, bytes| digest.chain(bytes))
    }
}

/// What an app does to its effects, besides making one.
#[derive(Clone, Debug, PartialEq)]
pub enum EffectChange {
    /// The next bytes of this effect's body.
    Piece(Seq, Bytes),
    /// The app wants no answer, and later effects may overtake this one.
    GivenUp(Seq),
    /// The services that the app has from now on. Until it says so, it has only the one without a name.
    Services(Vec<ServiceName>),
}

impl EffectChange {
    pub(crate) fn digest_after(&self, digest: Digest) -> Digest {
        match self {
            Self::Piece(effect, bytes) => digest.chain(&effect.0.to_le_bytes()).chain(bytes),
            Self::GivenUp(effect) => digest.chain(&effect.0.to_le_bytes()),
            Self::Services(names) => digest.chain(&wire::encode_for_hash(names)),
        }
    }
}

/// What an app can learn of an answer besides its status and the end of its body.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnswerDetails {
    /// A line of `name: value` for each, with the name in lower case.
    pub headers: String,
    /// So many bytes of the body have come in [parts](AnswerPart).
    pub offset: u32,
    /// The app gets only the start of the body.
    pub is_cut: bool,
}

/// Some of a long answer's body. One whose `offset` is zero begins the body again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnswerPart {
    pub effect: Seq,
    pub offset: u32,
    pub total: u32,
    pub bytes: Bytes,
    /// See [`part_digests`].
    pub digest: Digest,
}

impl AnswerPart {
    pub fn end(&self) -> u32 {
        self.offset.saturating_add(self.bytes.len() as u32)
    }
}

/// Whether an app that has `received` so much of a body can use the bytes from `offset` on. After an upgrade it has
/// nothing, and ignores what was already on its way.
pub fn continues_answer(received: u32, offset: u32) -> bool {
    offset == 0 || offset == received
}

/// For each part of a body, a digest of its length and of all the parts so far. By these a new source finds out whether the
/// answer that it has fetched is the one that the app has begun to get. The body's end is in no part.
pub fn part_digests(body: &[u8]) -> Vec<Digest> {
    let parts = if body.len() > MAX_PAYLOAD { &body[..body.len() - 1] } else { &[] };
    let chain = |digest: &mut Digest, part| {
        *digest = digest.chain(part);
        Some(*digest)
    };
    parts.chunks_exact(ANSWER_PART).scan(Digest(body.len() as u64), chain).collect()
}

impl Event {
    pub fn answer(effect: Seq, status: u16, body: Bytes, details: AnswerDetails) -> Self {
        match details == AnswerDetails::default() {
            true => Self::Answer { effect, status, body },
            false => Self::DetailedAnswer { effect, status, body, details: details.into() },
        }
    }

    pub fn answer_details(&self) -> Option<&AnswerDetails> {
        if let Self::DetailedAnswer { details, .. } = self { Some(details) } else { None }
    }

    /// How much of this answer's body has come in parts.
    pub fn answer_offset(&self) -> u32 {
        self.answer_details().map_or(0, |details| details.offset)
    }
}
