//! Identities that this host has offered and that nobody has taken up yet.
//!
//! They live in memory and are used once. That is what keeps a repeated or delayed message from
//! using the same identity twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::context::Host;
use crate::timing::OFFER_HELD_FOR;
use crate::{MemberId, Needs, SessionId, Time};

const MAX_OFFERS: usize = 16_384;
/// Each session that waits for a recovery has about 40 open, one for each probe.
const MAX_REFORMING: usize = 65_536;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// The session has no identity yet, since that will depend on this offer.
    Founding,
    Joining(SessionId),
    Reforming(SessionId),
}

impl Purpose {
    fn life(self) -> Duration {
        match self {
            Self::Founding => Duration::from_secs(30),
            Self::Joining(_) => OFFER_HELD_FOR,
            Self::Reforming(_) => Duration::from_secs(2),
        }
    }
}

struct Offer {
    purpose: Purpose,
    needs: Needs,
    until: Time,
}

#[derive(Default)]
pub(super) struct Offers {
    /// The offers that hold room on this host.
    booked: BTreeMap<MemberId, Offer>,
    /// A host that re-forms a crew holds its data already. It offers a new identity with each answer to a probe, so
    /// that no two recoveries list the same one.
    reforming: BTreeMap<MemberId, SessionId>,
    /// When each of those lapses, earliest first.
    reforming_until: VecDeque<(Time, MemberId)>,
}

impl Offers {
    /// If there are too many offers to re-form, the oldest lapses. If there are too many others, the identity is still
    /// returned but not recorded, so it can never be used.
    pub fn make(&mut self, now: Time, host: &mut Host, purpose: Purpose, needs: Needs) -> MemberId {
        self.booked.retain(|_, offer| now < offer.until);
        while let Some(&(until, oldest)) = self.reforming_until.front()
            && (until <= now || self.reforming_until.len() >= MAX_REFORMING)
        {
            self.reforming_until.pop_front();
            self.reforming.remove(&oldest);
        }
        let (member, until) = (MemberId::new(host.id, host.random()), now + purpose.life());
        if let Purpose::Reforming(session) = purpose {
            self.reforming.insert(member, session);
            self.reforming_until.push_back((until, member));
        } else if self.booked.len() < MAX_OFFERS {
            self.booked.insert(member, Offer { purpose, needs, until });
        }
        member
    }

    /// Repeats the standing offer to join `session`, and keeps it open a while longer.
    pub fn renew(&mut self, now: Time, session: SessionId) -> Option<MemberId> {
        let is_open = |offer: &Offer| offer.purpose == Purpose::Joining(session) && now < offer.until;
        let (&member, offer) = self.booked.iter_mut().find(|(_, offer)| is_open(offer))?;
        offer.until = now + offer.purpose.life();
        Some(member)
    }

    /// Keeps a reservation for founding open a while longer, if it is still held.
    pub fn extend(&mut self, now: Time, member: MemberId) -> bool {
        let offer = self.booked.get_mut(&member).filter(|offer| offer.purpose == Purpose::Founding);
        offer.map(|offer| offer.until = now + offer.purpose.life()).is_some()
    }

    pub fn cancel(&mut self, member: MemberId) {
        self.booked.retain(|&offered, offer| offered != member || offer.purpose != Purpose::Founding);
    }

    pub fn purpose(&self, member: MemberId) -> Option<(Purpose, Needs)> {
        let reforming = self.reforming.get(&member).map(|&it| (Purpose::Reforming(it), Needs::default()));
        reforming.or_else(|| self.booked.get(&member).map(|offer| (offer.purpose, offer.needs)))
    }

    /// Joining a crew withdraws every other offer for the session.
    pub fn take(&mut self, member: MemberId, session: SessionId) {
        self.booked.retain(|&offered, offer| offered != member && offer.purpose != Purpose::Joining(session));
        self.reforming.retain(|&offered, &mut of| offered != member && of != session);
    }

    pub fn promised(&self, now: Time) -> impl Iterator<Item = Needs> {
        self.booked.values().filter(move |offer| now < offer.until).map(|offer| offer.needs)
    }
}
