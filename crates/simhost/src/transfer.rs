//! States on their way between copies, disks and hosts.

use statite_protocol::{
    App, BaseKind, CopyId, Delta, Fetch, HostId, Index, Machine, Position, SessionId, TransferId,
};

use crate::copy::LiveCopy;

/// A session's whole state at one position. The default is the state before the first turn.
pub trait Base<A>: Clone + Default {
    fn of(machine: &Machine<A>) -> Self;
    fn position(&self) -> Position;
}

/// Work of a host's own that takes time. A base that is `None` could not be had.
#[derive(Debug)]
pub enum Step<B> {
    /// Read a base into a new copy.
    Load(CopyId, Option<B>),
    /// Cut a base from the copy, to save it.
    Cut(TransferId),
    /// Write what was cut.
    Save(TransferId, Option<B>),
    /// Sync a base that was written as it arrived.
    Keep(TransferId, Option<B>),
}

/// A request for a donor's state.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// No other transfer of the receiving process has it.
    pub number: u64,
    pub session: SessionId,
    pub donor: HostId,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Base(TransferId, Fetch),
    DeltaSync(CopyId, Delta),
}

/// What has reached the receiver when a transfer ends.
#[derive(Debug)]
pub enum Arrival<B> {
    Nothing,
    Part,
    Whole(B),
}

impl Transfer {
    /// `None` if only changes are asked for.
    pub fn fetch(&self) -> Option<Fetch> {
        if let Purpose::Base(_, fetch) = self.purpose { Some(fetch) } else { None }
    }

    /// What a donor with this copy sends. `stored` finds the newest base on its disk, from an index on.
    pub fn given<A: App, B: Base<A>>(
        &self,
        copy: Option<&LiveCopy<A>>,
        stored: impl FnOnce(Index) -> Option<B>,
    ) -> Option<B> {
        let stored = match self.fetch().map(|fetch| fetch.base) {
            Some(BaseKind::StoredFrom(index)) => stored(index),
            _ => None,
        };
        stored.or_else(|| copy?.cut().map(B::of))
    }
}

/// Those that a process is waiting for.
#[derive(Default)]
pub struct Transfers {
    begun: u64,
    awaited: Vec<Transfer>,
}

impl Transfers {
    pub fn get(&self, number: u64) -> Option<Transfer> {
        self.awaited.iter().copied().find(|it| it.number == number)
    }

    pub fn of_base(&self, session: SessionId) -> Option<Transfer> {
        self.iter().find(|it| it.session == session && it.fetch().is_some())
    }

    pub fn iter(&self) -> impl Iterator<Item = Transfer> {
        self.awaited.iter().copied()
    }

    pub(crate) fn begin(&mut self, session: SessionId, donor: HostId, purpose: Purpose) -> Transfer {
        self.begun += 1;
        let transfer = Transfer { number: self.begun, session, donor, purpose };
        self.awaited.push(transfer);
        transfer
    }

    pub(crate) fn end(&mut self, number: u64) -> Option<Transfer> {
        self.awaited.extract_if(.., |it| it.number == number).next()
    }
}
