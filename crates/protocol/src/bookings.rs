//! The link capacity that nearby sessions have booked, as far as this process knows.
//!
//! A process sends its own sources' bookings to the hosts of their crews, in its own cell. To the other cells of
//! its host it sends both those and the ones that it received from peers. So each source learns of the sessions
//! that share its links, whatever their cell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use statite_sky::{Booking, Bookings};

use crate::wire::{PeerBody, PeerMessage};
use crate::{Action, HostId, SessionId, Time};

const TELL_INTERVAL: Duration = Duration::from_millis(400);
/// A source renews its booking several times within this period, for as long as it leads.
const OWN_LIFE: Duration = Duration::from_secs(1);
const HEARD_LIFE: Duration = Duration::from_secs(2);
const _: () =
    assert!(2 * TELL_INTERVAL.as_millis() < HEARD_LIFE.as_millis(), "a booking must survive a lost message");
/// Sources plan from a view that is at most this old, so that they can share it.
const VIEW_LIFE: Duration = Duration::from_millis(100);
const MOST_BOOKINGS: usize = 4096;

/// Where a booking was learned. One from an earlier variant has passed fewer hosts, so it is more recent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BookingOrigin {
    Own,
    Peer,
    OtherCell,
}

struct Held {
    booking: Arc<Booking>,
    origin: BookingOrigin,
    until: Time,
}

#[derive(Default)]
pub(crate) struct KnownBookings {
    held: BTreeMap<u64, Held>,
    /// Whom the next report goes to.
    listeners: BTreeSet<HostId>,
    tell_at: Time,
    view: (Arc<Bookings>, Time),
}

impl KnownBookings {
    pub fn book(&mut self, now: Time, booking: Booking, crew: impl IntoIterator<Item = HostId>) {
        self.listeners.extend(crew.into_iter().chain(booking.also_tell.iter().copied()));
        self.held.insert(
            booking.session,
            Held { booking: Arc::new(booking), origin: BookingOrigin::Own, until: now + OWN_LIFE },
        );
    }

    pub fn hear(&mut self, now: Time, origin: BookingOrigin, bookings: Vec<Booking>) {
        self.held.retain(|_, held| now < held.until);
        for booking in bookings {
            let has_room = self.held.len() < MOST_BOOKINGS;
            if self.held.get(&booking.session).map_or(has_room, |held| origin <= held.origin) {
                self.held.insert(
                    booking.session,
                    Held { booking: Arc::new(booking), origin, until: now + HEARD_LIFE },
                );
            }
        }
    }

    pub fn view(&mut self, now: Time) -> Arc<Bookings> {
        if now >= self.view.1 {
            self.held.retain(|_, held| now < held.until);
            self.view =
                (Arc::new(self.held.values().map(|held| held.booking.clone()).collect()), now + VIEW_LIFE);
        }
        self.view.0.clone()
    }

    /// The bookings that were learned from `origin` or from nearer.
    pub fn within(&self, now: Time, origin: BookingOrigin) -> Vec<Booking> {
        let held = self.held.values().filter(|held| held.origin <= origin && now < held.until);
        held.map(|held| Booking::clone(&held.booking)).collect()
    }

    /// Sends this process's bookings to its peers. No timer is needed, since bookings exist only while sources are
    /// being advised, and that causes polls.
    pub fn tell_if_due(&mut self, now: Time, me: HostId, actions: &mut Vec<Action>) {
        if self.listeners.is_empty() || now < self.tell_at {
            return;
        }
        self.tell_at = now + TELL_INTERVAL;
        let own = self.within(now, BookingOrigin::Own);
        for to in std::mem::take(&mut self.listeners).into_iter().filter(|&to| to != me) {
            let message = PeerMessage { session: SessionId([0; 16]), body: PeerBody::Bookings(own.clone()) };
            actions.push(Action::Send { to, message });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn booking(session: u64, log_bytes_per_second: u64) -> Booking {
        Booking { session, log_bytes_per_second, ..Booking::default() }
    }

    #[test]
    fn a_booking_is_passed_on_once_and_never_replaced_by_its_own_echo() {
        let (mut bookings, now) = (KnownBookings::default(), Time::ZERO);
        bookings.book(now, booking(1, 10), [HostId(0), HostId(5)]);
        bookings.hear(now, BookingOrigin::Peer, vec![booking(1, 9), booking(2, 20)]);
        bookings.hear(now, BookingOrigin::OtherCell, vec![booking(2, 19), booking(3, 30)]);
        assert_eq!(
            *bookings.view(now),
            [booking(1, 10), booking(2, 20), booking(3, 30)].map(Arc::new).into_iter().collect()
        );
        assert_eq!(bookings.within(now, BookingOrigin::Peer), [booking(1, 10), booking(2, 20)]);

        let mut actions = Vec::new();
        bookings.tell_if_due(now, HostId(0), &mut actions);
        let [Action::Send { to: HostId(5), message }] = &actions[..] else { panic!("{actions:?}") };
        assert_eq!(message.body, PeerBody::Bookings(vec![booking(1, 10)]));
        assert_eq!(*bookings.view(now + HEARD_LIFE), Bookings::default());
    }
}
