//! Promise 12: the host that answers is in range of the site, and every input offered is served.

use std::ops::Range;
use std::time::Duration;

use statite_protocol::{HostId, SiteId};
use statite_sky::{Sky, SkyTime};

use crate::violation::{Check, require};

#[derive(Default)]
pub(crate) struct Overhead {
    /// The last host heard, and the times at which its packets may arrive.
    window: Option<(HostId, Range<SkyTime>)>,
}

impl Overhead {
    /// A packet that is sent just as its host goes out of range arrives up to `flight` later.
    pub fn arrived(&mut self, at: SkyTime, host: HostId, site: SiteId, flight: Duration, sky: &Sky) -> Check {
        if self.window.as_ref().is_some_and(|(known, times)| *known == host && times.contains(&at)) {
            return Ok(());
        }
        let window =
            sky.windows(site, at.saturating_sub(flight), at).into_iter().rfind(|window| window.host == host);
        self.window = window.map(|window| (host, window.rise..window.set.saturating_add(flight)));
        require!(self.window.is_some(), "host {} answered while out of range", host.0);
        Ok(())
    }
}

/// Inputs may stay unserved only if the client was refused. Promise 11 judges the refusal, and the inputs count as
/// unchecked.
pub(crate) fn judge(due: u64, served: u64, refused: bool) -> Check {
    require!(served >= due || refused, "{} of {due} inputs were neither served nor refused", due - served);
    Ok(())
}
