//! The part of a session's state that lies outside the app: what each client has sent and has yet
//! to confirm, and which effects await an answer.
//!
//! It is a pure function of the log. A copy keeps one that travels in its bases. The member keeps
//! another, advanced only as far as is committed, and that is the only thing a source emits from.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClientId, Digest, Effect, Emission, Seq, Term};

/// A client with this much unconfirmed output gets no more inputs run.
const BACKLOG_BRAKE: usize = 4 << 20;
/// A client with this much is dropped, since timers and other clients can go on producing it.
const BACKLOG_LIMIT: usize = 32 << 20;
/// Charged for each item beside its bytes, so that empty outputs are bounded too.
const ITEM_OVERHEAD: usize = 32;

/// One change to the ledger.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Started,
    Joined(ClientId),
    Took(ClientId),
    Confirmed(ClientId, Seq),
    Emitted(Emission),
    Answered,
    Vouched(Term),
    Ended(Ending),
}

/// Why a session is over for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Closed,
    Trapped(String),
    /// Recovery found less than the outside world had already seen.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub started: bool,
    pub clients: BTreeMap<ClientId, Account>,
    pub effects: Backlog<Effect>,
    /// The latest recovery that a client and the sink have confirmed to be complete.
    pub vouched: Term,
    pub ending: Option<Ending>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// The last input that has been run.
    pub inputs: Seq,
    pub outputs: Backlog<Bytes>,
    /// The client left too much unconfirmed, and its outputs were discarded.
    pub dropped: bool,
}

impl Account {
    pub(crate) fn is_braked(&self) -> bool {
        self.outputs.bytes > BACKLOG_BRAKE
    }

    fn push(&mut self, payload: &Bytes) {
        if !self.dropped {
            self.outputs.push(payload.clone());
        }
        if self.outputs.bytes > BACKLOG_LIMIT {
            self.dropped = true;
            self.outputs.settle(self.outputs.last());
        }
    }
}

impl Ledger {
    pub fn apply(&mut self, step: &Step) {
        match step {
            Step::Started => self.started = true,
            Step::Joined(client) => _ = self.clients.entry(*client).or_default(),
            Step::Took(client) => {
                let account = self.clients.entry(*client).or_default();
                account.inputs = account.inputs.next();
            }
            Step::Confirmed(client, through) => {
                if let Some(account) = self.clients.get_mut(client) {
                    account.outputs.settle(*through);
                }
            }
            Step::Emitted(Emission::Output { to: Some(client), payload }) => {
                if let Some(account) = self.clients.get_mut(client) {
                    account.push(payload);
                }
            }
            Step::Emitted(Emission::Output { to: None, payload }) => {
                self.clients.values_mut().for_each(|account| account.push(payload));
            }
            Step::Emitted(Emission::Effect(effect)) => self.effects.push(effect.clone()),
            Step::Answered => self.effects.settle(self.effects.settled.next()),
            Step::Vouched(term) => self.vouched = *term,
            Step::Ended(ending) => self.ending = Some(ending.clone()),
        }
    }
}

impl AsRef<[u8]> for Effect {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

/// A numbered stream, of which only the part that its receiver has not settled is kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog<T> {
    settled: Seq,
    /// Chained over items `1..=settled`.
    digest: Digest,
    items: VecDeque<T>,
    bytes: usize,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { settled: Seq(0), digest: Digest::default(), items: VecDeque::new(), bytes: 0 }
    }
}

impl<T: AsRef<[u8]>> Backlog<T> {
    pub fn settled(&self) -> Seq {
        self.settled
    }

    pub fn last(&self) -> Seq {
        self.settled + self.items.len() as u64
    }

    pub fn get(&self, number: Seq) -> Option<&T> {
        self.items.get(usize::try_from(number.0.checked_sub(self.settled.next().0)?).ok()?)
    }

    /// Whether this stream could have shown a receiver `count` items that hash to `digest`.
    ///
    /// A count below what the receiver has itself settled since is old news, and passes.
    pub(crate) fn accounts_for(&self, count: Seq, digest: Option<Digest>) -> bool {
        let ours = || {
            let unsettled = self.items.iter().take(count.beyond(self.settled) as usize);
            unsettled.fold(self.digest, |digest, item| digest.chain(item.as_ref()))
        };
        count < self.settled || (count <= self.last() && digest.is_none_or(|theirs| theirs == ours()))
    }

    fn push(&mut self, item: T) {
        self.bytes = self.bytes.saturating_add(item.as_ref().len() + ITEM_OVERHEAD);
        self.items.push_back(item);
    }

    fn settle(&mut self, through: Seq) {
        while self.settled < through
            && let Some(item) = self.items.pop_front()
        {
            self.settled = self.settled.next();
            self.digest = self.digest.chain(item.as_ref());
            self.bytes = self.bytes.saturating_sub(item.as_ref().len() + ITEM_OVERHEAD);
        }
    }
}
