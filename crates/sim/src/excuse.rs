//! What the checks let pass although a promise, as it is worded, forbids it. docs/promises.md gives each one's bounds.

#[derive(Clone, Copy, Debug)]
pub enum Excuse {
    UnseenRollback,
    BehindTheService,
    TermFell,
    AfterTheLastTurn,
    ReleaseInFlight,
    LongReplay,
    FalseObjection,
    RefusalWasDue,
}

impl Excuse {
    pub const ALL: [Self; 8] = [
        Self::UnseenRollback,
        Self::BehindTheService,
        Self::TermFell,
        Self::AfterTheLastTurn,
        Self::ReleaseInFlight,
        Self::LongReplay,
        Self::FalseObjection,
        Self::RefusalWasDue,
    ];

    /// As the summary shows it.
    pub fn name(self) -> &'static str {
        match self {
            Self::UnseenRollback => "excused: unseen rollback",
            Self::BehindTheService => "excused: rollback behind the service",
            Self::TermFell => "excused: lower term",
            Self::AfterTheLastTurn => "excused: entries after the last turn",
            Self::ReleaseInFlight => "excused: release on its way",
            Self::LongReplay => "excused: long replay",
            Self::FalseObjection => "excused: false objection",
            Self::RefusalWasDue => "excused: refusal that was due",
        }
    }
}

#[test]
fn the_promises_list_every_excuse_and_no_other() {
    let promises = include_str!("../../../docs/promises.md");
    let listed = Vec::from_iter(promises.split('`').filter(|it| it.starts_with("excused: ")));
    assert_eq!(listed, Excuse::ALL.map(Excuse::name));
}
