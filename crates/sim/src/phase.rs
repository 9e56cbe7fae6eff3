//! The moments in the protocol at which a fault or an incident can be aimed.

use statite_protocol::Notice;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Seeding,
    DeltaSyncing,
    CrewProposed,
    Joint,
    Fence,
    TakingOver,
    Retiring,
    Sealing,
    Reforming,
}

impl Phase {
    pub fn of(notice: &Notice) -> Option<Self> {
        Some(match notice {
            Notice::Seeding { .. } => Self::Seeding,
            Notice::DeltaSyncing { .. } => Self::DeltaSyncing,
            Notice::CrewProposed(_) => Self::CrewProposed,
            Notice::CrewChanged(crew) if crew.is_joint() => Self::Joint,
            Notice::Fencing { .. } => Self::Fence,
            Notice::TookOver { .. } => Self::TakingOver,
            Notice::Retired => Self::Retiring,
            Notice::Sealed => Self::Sealing,
            Notice::Reformed { .. } => Self::Reforming,
            _ => return None,
        })
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Seeding => "faults aimed at seeding",
            Self::DeltaSyncing => "faults aimed at a delta sync",
            Self::CrewProposed | Self::Joint | Self::Retiring => "faults aimed at a change of crew",
            Self::Fence => "faults aimed at a fence",
            Self::TakingOver => "faults aimed at a takeover",
            Self::Sealing | Self::Reforming => "faults aimed at a recovery",
        }
    }
}
