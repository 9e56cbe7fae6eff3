//! The two ways in which a client of the load can be connected, behind one set of calls.

use std::time::Instant;

use bytes::Bytes;
use statite_client::{ClientEvent, Driver, OfferError};
use statite_protocol::Seq;

use super::headset::Headset;

pub(super) enum Channel {
    Library(Box<Driver>),
    WebSocket(Box<Headset>),
}

impl Channel {
    pub fn headset(&self) -> Option<&Headset> {
        if let Self::WebSocket(headset) = self { Some(headset) } else { None }
    }

    pub fn may_have_arrivals(&self) -> bool {
        if let Self::Library(driver) = self { driver.may_have_arrivals() } else { true }
    }

    /// A headset's timers are coarse enough for the turns that every session gets anyway.
    pub fn deadline(&self) -> Option<Instant> {
        if let Self::Library(driver) = self { Some(driver.deadline()) } else { None }
    }

    pub fn next_event(&mut self) -> Option<ClientEvent> {
        match self {
            Self::Library(driver) => driver.next_event(),
            Self::WebSocket(headset) => headset.events.pop_front(),
        }
    }

    pub fn offer(&mut self, payload: Bytes) -> Result<Seq, OfferError> {
        match self {
            Self::Library(driver) => driver.offer(payload),
            Self::WebSocket(headset) => headset.offer(payload),
        }
    }

    pub fn flush(&mut self) {
        match self {
            Self::Library(driver) => driver.flush(),
            Self::WebSocket(headset) => headset.flush(),
        }
    }
}
