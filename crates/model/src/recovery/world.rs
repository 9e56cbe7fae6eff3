//! The state of the recovery model.

pub const HOSTS: usize = 6;
pub const GROUPS: usize = 2;
pub const CLIENTS: usize = 2;

/// How many times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub inputs: u8,
    pub moves: u8,
    pub learners: u8,
    pub recoveries: u8,
    pub old_disks: u8,
    pub empty_disks: u8,
    pub rotten_entries: u8,
    pub lies: u8,
    pub absent_disks: u8,
    /// Not a count: a bit for each client that every log has as connected.
    pub connected: u8,
}

/// Each is numbered as it is made, so that no two histories have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Input(u8),
    /// The second group becomes the crew.
    Move,
    /// The first entry of a recovery in this term.
    Recovery(u8),
    /// That recovery is confirmed.
    Confirmed(u8),
    Unreadable,
}

/// A disk with no entries is empty. Every log begins with the same input.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub log: Vec<Entry>,
    /// The log is gone, and only shows which crew released this host.
    pub is_tombstone: bool,
}

impl Disk {
    pub fn first() -> Self {
        Self { log: vec![Entry::Input(0)], is_tombstone: false }
    }

    pub fn holds(&self, log: &[Entry]) -> bool {
        !self.is_tombstone && self.log.starts_with(log)
    }

    /// The group that its newest crew is on.
    pub fn group(&self) -> usize {
        usize::from(self.log.contains(&Entry::Move))
    }

    /// Logs are ordered as Raft orders them: by their last terms, and then by length.
    pub fn rank(&self) -> (u8, usize) {
        let term = |entry: &Entry| if let Entry::Recovery(term) = entry { Some(*term) } else { None };
        (self.log.iter().rev().find_map(term).unwrap_or(0), self.log.len())
    }

    /// The log without the recoveries at its end that were never confirmed.
    pub fn served(&self) -> &[Entry] {
        let last = self.log.iter().rposition(|entry| !matches!(entry, Entry::Recovery(_)));
        &self.log[..last.map_or(0, |last| last + 1)]
    }

    /// A restarted host knows of no commit but that of a change of crew.
    pub fn known_commits(&self) -> &[Entry] {
        let last = self.log.iter().rposition(|entry| matches!(entry, Entry::Move | Entry::Confirmed(_)));
        &self.log[..last.map_or(0, |last| last + 1)]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Stopped,
    Unconfirmed,
    Serving,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Crew {
    pub phase: Phase,
    /// That of its recovery; zero if there was none.
    pub term: u8,
    pub log: Vec<Entry>,
    /// A bit for each host that has joined it, and for each client that confirmed its recovery.
    pub members: u8,
    pub confirmers: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Client {
    /// The log up to its last acknowledged input.
    pub seen: Vec<Entry>,
    /// A bit for each recovery that it has heard of, and the highest of their terms.
    pub heard: u8,
    pub highest: u8,
    /// An acknowledgement on its way: its log, its crew's term, and what the client had heard of when it was sent.
    pub late: Option<(Vec<Entry>, u8, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub disks: [Disk; HOSTS],
    /// The disks that hosts are running without, and a bit for each host that has got its own back.
    pub absent: [Option<Disk>; HOSTS],
    pub returned: u8,
    pub crews: [Crew; GROUPS],
    pub clients: [Client; CLIENTS],
    pub left: Bounds,
    /// A bit for each term that has been drawn. The model leaves out the chance of drawing one twice.
    pub drawn: u8,
    pub deleted_last_copy: bool,
    /// A recovery was found to be lost, or was disputed.
    pub refused: bool,
}

impl World {
    pub fn new(left: Bounds) -> Self {
        let mut world = Self { left, ..Self::default() };
        world.disks[..3].fill(Disk::first());
        world.crews[0] =
            Crew { phase: Phase::Serving, log: Disk::first().log, members: 0b111, ..Crew::default() };
        world
    }
}
