//! The operator of a session that opens or closes during the run.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

use crate::world::{Session, World};

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Requests are repeated at this interval: a creation may be declined, and an uncommitted close is lost with its
/// source.
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LifetimeRecord {
    pub session: u32,
    pub opening: Option<Wait>,
    /// Why its creation first failed, if it did.
    pub declined: Option<String>,
    pub closing: Option<Wait>,
}

/// From an operator's first request until the clients saw it done. Times are seconds of the sky's schedule.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub asked_s: f64,
    pub done_s: Option<f64>,
}

impl Wait {
    pub(crate) fn took_s(self) -> Option<f64> {
        Some(self.done_s? - self.asked_s)
    }
}

/// Opens and closes the session on schedule. Returns when that is done, or its clients have given up.
pub(crate) fn operate(world: &World, session: &Session) -> LifetimeRecord {
    let (gauges, lifetime) = (&session.gauges, session.plan.lifetime);
    let requester = Requester { world, session };
    let mut record = LifetimeRecord { session: session.number, ..LifetimeRecord::default() };
    if let Some(opens) = lifetime.opens {
        requester.wait_until(|now| world.period.start().is_some_and(|start| now >= start + opens));
        let create = || {
            if session.home().is_none()
                && world.testbed.clock.now() < world.period.end()
                && let Err(error) = world.create(session)
            {
                record.declined.get_or_insert(error.to_string());
            }
        };
        record.opening = Some(requester.ask(create, || gauges.welcomed.load(Relaxed)));
    }
    if lifetime.closes.is_some()
        && requester.wait_until(|_| gauges.audited.load(Relaxed))
        && let Some((id, _)) = session.home()
    {
        // The reply is ignored: the close counts only once the clients have seen it.
        let close = || _ = world.operator.lock().close(id);
        record.closing = Some(requester.ask(close, || gauges.closed.load(Relaxed)));
    }
    record
}

struct Requester<'a> {
    world: &'a World,
    session: &'a Session,
}

impl Requester<'_> {
    /// False if the session's clients end first.
    fn wait_until(&self, holds: impl Fn(SkyTime) -> bool) -> bool {
        loop {
            // Read first, since clients end as soon as they have seen a close.
            let ended = self.session.gauges.ended.load(Relaxed);
            if holds(self.world.testbed.clock.now()) {
                return true;
            } else if ended {
                return false;
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn ask(&self, mut request: impl FnMut(), is_done: impl Fn() -> bool) -> Wait {
        let clock = self.world.testbed.clock;
        let (asked_s, mut next) = (clock.now().as_secs_f64(), SkyTime::ZERO);
        while self.wait_until(|now| is_done() || now >= next) && !is_done() {
            request();
            next = clock.now() + ASK_EVERY;
        }
        Wait { asked_s, done_s: is_done().then(|| clock.now().as_secs_f64()) }
    }
}
