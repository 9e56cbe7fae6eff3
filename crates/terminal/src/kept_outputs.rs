//! The outputs of a closed session that a headset left without confirming.
//!
//! A proxy may answer the pings and the Close frame while it still holds them, and its link to the headset may then break.
//! So the headset's client outlives the connection, and asks the session to stay, which that then logs.

use std::time::Instant;

use statite_client::Driver;

pub(crate) struct KeptOutputs {
    driver: Driver,
    until: Instant,
}

impl KeptOutputs {
    pub fn new(mut driver: Driver, until: Instant) -> Self {
        driver.set_recipient_left();
        Self { driver, until }
    }

    pub fn deadline(&self) -> Instant {
        self.driver.deadline()
    }

    /// Returns whether they are still kept.
    pub fn send_to_hosts(&mut self, now: Instant) -> bool {
        self.driver.receive();
        self.driver.flush();
        now < self.until && self.driver.holds_up_close()
    }
}
