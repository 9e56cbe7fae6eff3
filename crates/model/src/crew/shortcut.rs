//! Candidate rules by which a recovered session might serve without waiting for a client and the
//! service to confirm its log. The product uses none: see `journal/confirming-a-recovery.md`.

use super::state::{Crew, HostId, Role, Survivor, Term, World};

/// A member *survived* if it never restarted before it answered, so that its log cannot be old.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    /// One member survived.
    OneSurvivor,
    /// A member survived that believed itself the source.
    SourceSurvived,
    /// The source survived, and still held its lease when it found the others gone.
    LeaseUntilLoss,
    /// The source survived, and still held its lease when the last host had answered.
    LeaseUntilAnswers,
    /// A majority survived, of both halves if the crew is joint.
    MajoritySurvived,
    /// The same, counting only members that had received the log of the host that re-formed the crew.
    FollowingMajoritySurvived,
}

impl Shortcut {
    pub const ALL: [Self; 6] = [
        Self::OneSurvivor,
        Self::SourceSurvived,
        Self::LeaseUntilLoss,
        Self::LeaseUntilAnswers,
        Self::MajoritySurvived,
        Self::FollowingMajoritySurvived,
    ];

    pub(super) fn applies(self, world: &World, crew: Crew, answers: &[Option<Survivor>]) -> bool {
        let mut survivors = answers.iter().flatten().filter(|it| crew.all().meets(it.identity));
        match self {
            Self::OneSurvivor => survivors.next().is_some(),
            Self::SourceSurvived => survivors.any(|it| it.led.is_some()),
            Self::LeaseUntilLoss => survivors.any(|it| it.had_lease),
            Self::LeaseUntilAnswers => {
                survivors.any(|it| it.led.is_some_and(|term| may_hold_lease(world, term)))
            }
            Self::MajoritySurvived => crew.has_quorum(survivors.map(|it| it.identity).collect()),
            Self::FollowingMajoritySurvived => {
                crew.has_quorum(survivors.filter(|it| !it.pledged).map(|it| it.identity).collect())
            }
        }
    }
}

/// What a member that is about to give up its identity knows of itself.
pub(super) fn survivor(world: &World, id: HostId) -> Survivor {
    let host = world.host(id);
    let led = (host.role == Role::Leader).then_some(host.term);
    Survivor {
        identity: world.identity(id),
        led,
        pledged: host.role == Role::Pledged,
        had_lease: led.is_some_and(|term| may_hold_lease(world, term)),
    }
}

/// This model has no clock. All that a lease says is that no later term has a leader yet.
fn may_hold_lease(world: &World, term: Term) -> bool {
    world.leaderships.iter().all(|leadership| leadership.term <= term)
}
