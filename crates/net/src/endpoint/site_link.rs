//! Connections between the stations of one site. See [`Config::is_site_link`](crate::Config::is_site_link).

use std::net::SocketAddr;
use std::time::Instant;

use statite_sky::StationId;

use super::Endpoint;
use super::route::Route;
use crate::event::Peer;
use crate::identity::Identity;
use crate::link::Stage;

impl Endpoint {
    /// Makes one attempt to connect, in place of any earlier attempt or connection. The address is only a hint: whoever
    /// answers there must prove to be that station.
    pub fn call_station(&mut self, station: StationId, address: SocketAddr) {
        let (peer, now) = (Peer::Station(station), Instant::now());
        self.disconnect(peer);
        let callee = (Identity::Station(station), self.as_reported(address));
        if let Some(handle) = self.connect_to(callee, self.dialling.clone(), Stage::Calling(station), now) {
            let route = self.routes.entry(peer).or_insert_with(|| Route::new(self.config.rate, now));
            route.attempts.push(handle);
        }
    }
}
