//! Hosts, logs and everything ever sent.
//!
//! There is no set of packets. What a leader or candidate has said stays readable for ever, in a
//! [`Leadership`] or a [`Ballot`], and anyone may act on any part of it at any time or never. That covers
//! loss, delay, duplication and reordering with far fewer states.

use std::fmt;

pub type Term = u8;

/// A, B and C are the first crew. D and E are spare.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub u8);

pub const HOSTS: usize = 5;
const INCARNATIONS: u8 = 12;

impl HostId {
    pub fn all() -> impl Iterator<Item = HostId> {
        (0..HOSTS as u8).map(HostId)
    }

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Debug for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", char::from(b'A' + self.0))
    }
}

/// A set of identities, each a host and an incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Members(u64);

impl Members {
    pub fn one(host: HostId, incarnation: u8) -> Self {
        assert!(incarnation < INCARNATIONS, "the bounds allow too many restarts of {host:?}");
        Self(1 << (host.0 * INCARNATIONS + incarnation))
    }

    /// Every incarnation of a host.
    pub fn on(host: HostId) -> Self {
        Self(((1 << INCARNATIONS) - 1) << (host.0 * INCARNATIONS))
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn among(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn hosts(self) -> impl Iterator<Item = HostId> {
        HostId::all().filter(move |&host| self.meets(Self::on(host)))
    }
}

impl FromIterator<Members> for Members {
    fn from_iter<I: IntoIterator<Item = Members>>(sets: I) -> Self {
        sets.into_iter().fold(Self::default(), Self::with)
    }
}

/// The voters. `outgoing` is empty unless the configuration is joint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Crew {
    pub incoming: Members,
    pub outgoing: Members,
}

impl Crew {
    pub fn simple(incoming: Members) -> Self {
        Self { incoming, outgoing: Members::default() }
    }

    pub fn is_joint(self) -> bool {
        self.outgoing.count() > 0
    }

    pub fn all(self) -> Members {
        self.incoming.with(self.outgoing)
    }

    pub fn has_quorum(self, of: Members) -> bool {
        [self.incoming, self.outgoing]
            .iter()
            .all(|half| half.count() == 0 || 2 * half.without(of).count() < half.count())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Content {
    Turn,
    /// In force once it is known to be committed, as in the `raft` crate.
    Change(Crew),
    /// In force as soon as it is held, and overrides every change before it.
    Founding(Crew),
}

/// The author stands in for the bytes: entries by different hosts differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: Term,
    pub author: HostId,
    pub content: Content,
}

/// Orders logs by how advanced they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: Term,
    pub index: usize,
}

pub fn end(log: &[Entry]) -> Position {
    Position { term: log.last().map_or(0, |entry| entry.term), index: log.len() }
}

/// The crew entries of a log, newest first.
pub fn crews(log: &[Entry]) -> impl Iterator<Item = (Position, Crew)> {
    log.iter().enumerate().rev().filter_map(|(i, entry)| match entry.content {
        Content::Turn => None,
        Content::Change(crew) | Content::Founding(crew) => {
            Some((Position { term: entry.term, index: i + 1 }, crew))
        }
    })
}

/// The index of the crew entry that is in force for a holder of `log` that knows of `commit`.
/// No change is proposed before the last has committed, so it is one of the newest two.
pub fn in_force(log: &[Entry], commit: usize) -> usize {
    let mut indices = crews(log).map(|(at, _)| at.index);
    match indices.next() {
        Some(newest) if newest <= commit || matches!(log[newest - 1].content, Content::Founding(_)) => newest,
        _ => indices.next().unwrap_or(0),
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    /// Has no identity that votes: sealed, restarted, or never a member. It may have a log.
    #[default]
    Recovered,
    /// Has voted for a re-formed crew, and does not hold its entry yet.
    Pledged,
    Follower,
    Leader,
}

/// The newest crew that a host has heard of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct News {
    pub at: Position,
    /// Puts a change that is known to be committed ahead of the same change when it is not.
    pub settled: bool,
    pub crew: Crew,
}

/// A recovered replica's question to the hosts of a crew. Answers go stale while it waits for the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Survey {
    pub about: News,
    /// The identity under which each host that answered would join a new crew.
    pub fresh: Members,
    pub logs: [Option<Position>; HOSTS],
    pub survivors: [Option<Survivor>; HOSTS],
}

/// What a member was when it gave up its identity without restarting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Survivor {
    pub identity: Members,
    /// The term that it believed itself to lead.
    pub led: Option<Term>,
    pub had_lease: bool,
    /// It had voted for a re-formed crew and not received its log, so what it holds may be from an old disk.
    pub pledged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    pub incarnation: u8,
    pub role: Role,
    /// Neither the term nor the vote is ever on disk.
    pub term: Term,
    pub vote: Option<HostId>,
    pub log: Vec<Entry>,
    pub synced: usize,
    /// The index of the crew entry in force.
    pub applied: usize,
    pub tombstone: Option<News>,
    pub survey: Option<Survey>,
    /// Kept only when a shortcut is being tried, since it multiplies the states.
    pub survivor: Option<Survivor>,
}

impl Host {
    pub fn crew(&self) -> Crew {
        crews(&self.log[..self.applied]).next().map(|(_, crew)| crew).unwrap_or_default()
    }

    pub fn has_pending_change(&self) -> bool {
        crews(&self.log[self.applied..]).next().is_some()
    }
}

/// All that one leader sent, and all that was sent back. It outlives the leader.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Leadership {
    pub term: Term,
    pub leader: HostId,
    pub log: Vec<Entry>,
    pub commit: usize,
    /// Who has acknowledged each entry.
    pub holders: Vec<Members>,
    pub fenced_to: Option<Members>,
}

/// A request for votes, and the votes given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub term: Term,
    pub candidate: HostId,
    pub end: Position,
    pub crew: Crew,
    pub founding: bool,
    pub votes: Members,
}

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// Besides the entry with which every term begins.
    pub turns: u8,
    pub elections: u8,
    pub fences: u8,
    /// Changes that replace one member, by a spare host or by its own host's next identity.
    pub swaps: u8,
    /// Changes that replace B and C by D and E.
    pub double_swaps: u8,
    pub restarts: u8,
    pub old_disks: u8,
    pub empty_disks: u8,
    pub expired_tombstones: u8,
    pub surveys: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub hosts: [Host; HOSTS],
    /// Both lists are kept sorted, so that the order in which things happened does not split states.
    pub leaderships: Vec<Leadership>,
    pub ballots: Vec<Ballot>,
    pub left: Bounds,
    /// The history that clients have seen.
    pub released: Vec<Entry>,
    /// Something was released that contradicts that history.
    pub diverged: bool,
    /// A client found that a recovered session lacks something it saw.
    pub refused: bool,
    /// The re-formed crews, by term and first leader, that a shortcut lets serve unconfirmed.
    pub trusted: Vec<(Term, HostId)>,
}

impl World {
    pub fn host(&self, host: HostId) -> &Host {
        &self.hosts[host.index()]
    }

    pub fn host_mut(&mut self, host: HostId) -> &mut Host {
        &mut self.hosts[host.index()]
    }

    pub fn identity(&self, host: HostId) -> Members {
        Members::one(host, self.host(host).incarnation)
    }

    pub fn leadership(&mut self, leader: HostId, term: Term) -> Option<&mut Leadership> {
        self.leaderships.iter_mut().find(|leadership| (leadership.leader, leadership.term) == (leader, term))
    }

    pub fn ballot(&mut self, candidate: HostId, term: Term) -> Option<&mut Ballot> {
        self.ballots.iter_mut().find(|ballot| (ballot.candidate, ballot.term) == (candidate, term))
    }
}
