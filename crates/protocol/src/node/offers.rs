//! Identities that this host has offered and that nobody has taken up yet.
//!
//! They live in memory and are used once. That is what keeps a repeated or delayed message from
//! using the same identity twice.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Host;
use crate::timing::OFFER_HELD_FOR;
use crate::{MemberId, Needs, SessionId, Time};

const MAX_OFFERS: usize = 16_384;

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
pub(super) struct Offers(BTreeMap<MemberId, Offer>);

impl Offers {
    /// If the table is full, the identity is still returned but not recorded, so it can never be used.
    pub fn make(&mut self, now: Time, host: &mut Host, purpose: Purpose, needs: Needs) -> MemberId {
        self.0.retain(|_, offer| now < offer.until);
        let member = MemberId::new(host.id, host.random());
        if self.0.len() < MAX_OFFERS {
            self.0.insert(member, Offer { purpose, needs, until: now + purpose.life() });
        }
        member
    }

    /// Repeats the standing offer to join `session`, and keeps it open a while longer.
    pub fn renew(&mut self, now: Time, session: SessionId) -> Option<MemberId> {
        let is_open = |offer: &Offer| offer.purpose == Purpose::Joining(session) && now < offer.until;
        let (&member, offer) = self.0.iter_mut().find(|(_, offer)| is_open(offer))?;
        offer.until = now + offer.purpose.life();
        Some(member)
    }

    /// Keeps a reservation for founding open a while longer, if it is still held.
    pub fn extend(&mut self, now: Time, member: MemberId) -> bool {
        let offer = self.0.get_mut(&member).filter(|offer| offer.purpose == Purpose::Founding);
        offer.map(|offer| offer.until = now + offer.purpose.life()).is_some()
    }

    pub fn cancel(&mut self, member: MemberId) {
        self.0.retain(|&offered, offer| offered != member || offer.purpose != Purpose::Founding);
    }

    pub fn purpose(&self, member: MemberId) -> Option<(Purpose, Needs)> {
        self.0.get(&member).map(|offer| (offer.purpose, offer.needs))
    }

    /// Joining a crew withdraws every other offer for the session.
    pub fn take(&mut self, member: MemberId, session: SessionId) {
        self.0.retain(|&offered, offer| {
            offered != member
                && ![Purpose::Joining(session), Purpose::Reforming(session)].contains(&offer.purpose)
        });
    }

    /// A host that re-forms a crew holds its data already, and offers a new identity with each answer to a probe.
    pub fn promised(&self, now: Time) -> impl Iterator<Item = Needs> {
        let is_booked =
            move |offer: &&Offer| now < offer.until && !matches!(offer.purpose, Purpose::Reforming(_));
        self.0.values().filter(is_booked).map(|offer| offer.needs)
    }
}
