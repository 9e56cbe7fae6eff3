//! The prices by which placement compares its options. A hop of 3.5 ms costs as much as a base.

use super::timing::Timing;
use crate::busy::BusyShares;
use crate::geometry::Pass;

/// Seeding one more member.
pub const BASE: f64 = 4.0;
/// Sending a state over thin links that it has crossed already. It outweighs a longer hop to the host that has it.
pub const SECOND_CROSSING: f64 = OUTAGE / 5.0;
/// The most by which a session's salt changes the price of a plane. It is what spreads sessions:
/// each keeps to the planes that it prefers. A preference for single hosts would average out over a chain of handovers.
pub const PLANE_SALT: f64 = 8.0;
/// The same for a host, which spreads sessions within a plane.
pub const HOST_SALT: f64 = 2.0;
/// How much more the salt counts for a new session, which has no base to transfer yet.
pub const FIRST_SALT: f64 = 8.0;
/// For each millisecond to a member: its log takes room on every link on the way, and so does its base.
pub const PER_MS_AWAY: f64 = 0.2;
/// The discount for the successor advised last time. It keeps the advice stable as timetables change.
pub const HYSTERESIS: f64 = 8.0;
/// All three members in one plane: losing it can lose the session.
pub const SINGLE_PLANE: f64 = 28.0;
/// No standby in range at present.
pub const NO_STANDBY: f64 = 100.0;
/// No standby in range at some time before another could be seeded.
pub const STANDBY_ENDING: f64 = 50.0;
/// No standby in range at some later time before the fence, so that another base will be needed.
pub const STANDBY_LATER: f64 = 2.0 * BASE;
/// No standby to leave to the successor, though the source is about to set.
pub const NO_STANDBY_TO_LEAVE: f64 = 5.0 * BASE;
/// A member that will soon be out of reach.
pub const LEAVING: f64 = 200.0;
/// In seconds of link time for each bit. A cut disturbs the source's clients, so it donates only if that
/// spares three fast links, or one thin one.
pub const SOURCE_AS_DONOR: f64 = 3.0 / 2.5e9;
/// A donor whose path has this many seconds booked on it counts as twice as far.
pub const BACKLOG_AS_ONE_LINK_S: f64 = 10.0;
/// Clients going unserved, for however short a time.
pub const OUTAGE: f64 = 300.0;
/// Waiting for a host to rise although another is in range. At the price of an outage alone, that would beat two far hops.
pub const NEEDLESS_GAP: f64 = 10.0 * OUTAGE;

/// A pause is a little longer than its hop, so from here on it would break the 10 ms promise.
pub const FAR_MS: f64 = 7.5;

/// Two members in one plane: losing it stops the session until they are back. Neighbours in a plane
/// make the shortest hops, so keeping them apart is worth extra bases only to those who ask.
pub fn shared_plane(spread_planes: bool) -> f64 {
    if spread_planes { 9.0 } else { 1.5 }
}

/// The promise is about each pause and not their sum, so two short hops must beat one twice as long.
pub fn hop(delay_ms: f64) -> f64 {
    let near = delay_ms.min(FAR_MS).powi(3) / 11.0;
    if delay_ms < FAR_MS { near } else { near + 15.0 + 3.0 * (delay_ms - FAR_MS) }
}

/// A successor on which a copy needs this share of a core. Inputs queue there as `share / (1 - share)`, so a slow host costs
/// a light session little and a heavy one a great deal. A host that cannot keep up is chosen only if there is no other.
pub fn busy(share: f32) -> f64 {
    let is_capable = share < BusyShares::HOPELESS;
    let share = f64::from(share.max(0.0));
    if is_capable {
        (12.0 * share * share / (1.0 - share)).min(OUTAGE / 2.0)
    } else {
        0.8 * OUTAGE + 10.0 * share.min(4.0)
    }
}

/// The same for any member. A host that cannot keep up is useless as a standby, but is preferred to one that will soon be out of reach.
pub fn busy_member(share: f32) -> f64 {
    if share < BusyShares::HOPELESS { busy(share).min(0.8 * NO_STANDBY) } else { 0.9 * LEAVING }
}

/// Handing over from one pass to another that sets later.
pub fn handover(timing: &Timing, from: Pass, to: Pass, hop_ms: f64) -> f64 {
    BASE + hop(hop_ms) + short_stay(timing, to.set - from.set) + overlap(timing, from.set - to.rise)
}

pub fn short_stay(timing: &Timing, stay: f64) -> f64 {
    if stay >= timing.least_stay { 0.0 } else { 6.0 + 20.0 * (1.0 - stay / timing.least_stay) }
}

/// An overlap too short for a fence and a retry is a risk; a negative one is a gap in coverage.
pub fn overlap(timing: &Timing, overlap: f64) -> f64 {
    if overlap <= 0.0 {
        return OUTAGE - overlap;
    }
    let shortfall = (1.0 - overlap / (timing.connect + timing.retry)).max(0.0);
    OUTAGE / 2.0 * shortfall * shortfall
}

/// A successor whose base, or whose log, would use this share of the capacity of the links on its path.
pub fn congestion(share: f64) -> f64 {
    (100.0 * (share - 0.3).max(0.0).powi(2)).min(OUTAGE / 2.0)
}

/// A successor to which the sessions that it leads, now or next, bring this many links' worth of traffic. It never
/// costs as much as a hop that would break the promise.
pub fn crowded_host(share: f64) -> f64 {
    (10.0 * share * share).min(hop(FAR_MS) / 2.0)
}

/// What a second of service costs on a good chain. It credits passes that outlast a timetable.
pub const PER_SECOND: f64 = 0.07;
