//! The time against which credentials' expiry is checked.
//!
//! Any one wall clock may be wrong, by any amount and in either direction. So a time is trusted only when two
//! clocks agree on it. Each reading is carried forward on the monotonic clock, and across suspensions.
//!
//! Clocks with a common source can also be wrong together, for a while. When they come to agree on another time,
//! nothing says which of the two is true. So the new one is taken once it has stood for as long as the old one had.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use nix::time::{ClockId, clock_gettime};
use statite_sky::HostId;

use crate::certificate::Certificate;

/// Clocks this close agree. It covers the longest round trip over which a reading is accepted.
pub(crate) const TOLERANCE: Duration = Duration::from_secs(2);
const MOST_READINGS: usize = 8;
/// Only readings this recent can overturn the agreed time, since a clock may have been set after it was read.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// Another time is taken after this long, however long the agreed one had stood.
const LONGEST_DISPUTE: Duration = Duration::from_secs(600);

/// What a clock said at some instant.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    pub time: SystemTime,
    pub at: Instant,
}

impl Reading {
    fn at(self, now: Instant) -> SystemTime {
        self.time + now.saturating_duration_since(self.at)
    }
}

/// A host's answer when it is asked the time.
#[derive(Clone, Debug)]
pub(crate) struct Report {
    pub host: HostId,
    pub certificate: Certificate,
    pub clock: Reading,
    /// The time on which that host has seen two clocks agree.
    pub agreed: Option<Reading>,
}

/// A time on which clocks agree, and since when they have.
#[derive(Clone, Copy, Debug)]
struct Standing {
    reading: Reading,
    since: Instant,
}

impl Standing {
    /// `earlier` as of a new reading, if that is of the same time.
    fn carried(earlier: Option<Self>, reading: Reading) -> Option<Self> {
        earlier.filter(|it| agree(it.reading.at(reading.at), reading.time)).map(|it| Self { reading, ..it })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// Each host's latest report, newest first.
    reports: VecDeque<Report>,
    agreed: Option<Standing>,
    /// Another time, on which clocks have agreed since.
    rival: Option<Standing>,
    /// When a host last asked the time because its clock does not show the agreed one.
    disputed_at: Option<Instant>,
    /// A time that was agreed before this process started.
    floor: Option<Reading>,
    /// The [`time_suspended`] that the readings allow for.
    suspended: Duration,
}

impl Clocks {
    /// Call it before any other method, with [`time_suspended`].
    pub fn allowing_for(&mut self, suspended: Duration) -> &mut Self {
        let more = suspended.saturating_sub(self.suspended);
        let reported = self.reports.iter_mut().flat_map(|it| it.agreed.iter_mut().chain([&mut it.clock]));
        let standing = self.agreed.iter_mut().chain(&mut self.rival).map(|it| &mut it.reading);
        reported.chain(standing).chain(&mut self.floor).for_each(|it| it.time += more);
        self.suspended += more;
        self
    }

    pub fn agreed(&self, now: Instant) -> Option<SystemTime> {
        self.agreed.map(|it| it.reading.at(now))
    }

    /// Whether some clock no longer shows the agreed time, so that others should be asked again.
    pub fn is_in_doubt(&self, own: Reading) -> bool {
        self.agreed(own.at).is_some_and(|agreed| !agree(agreed, own.time))
            || self.rival.is_some()
            || self.disputed_at.is_some_and(|at| own.at < at + FRESH_FOR)
    }

    /// A host whose clock says `theirs` has asked the time.
    pub fn on_question(&mut self, theirs: Reading) {
        if self.agreed(theirs.at).is_some_and(|agreed| !agree(agreed, theirs.time)) {
            self.disputed_at = Some(theirs.at);
        }
    }

    /// Without agreement this is the latest that any clock claims, since refusing a good credential costs
    /// only time.
    pub fn estimate(&self, own: Reading) -> SystemTime {
        let others = self.reports.iter().map(|report| report.clock).chain(self.floor);
        self.agreed(own.at).unwrap_or_else(|| others.map(|it| it.at(own.at)).fold(own.time, SystemTime::max))
    }

    pub fn set_floor(&mut self, floor: Reading) {
        self.floor = Some(floor);
    }

    /// `own` is this machine's clock, read just now.
    pub fn on_report(&mut self, own: Reading, report: Report) {
        self.reports.retain(|earlier| earlier.host != report.host);
        self.reports.truncate(MOST_READINGS - 1);
        self.reports.push_front(report);

        let now = own.at;
        let Some(agreed) = self.agreed else {
            self.agreed =
                self.first_time(own).map(|time| Standing { reading: Reading { time, at: now }, since: now });
            return;
        };
        // The agreed time may be the wrong one, so it alone does not make a host count as expired.
        let earliest = own.time.min(agreed.reading.at(now));
        let counts = |it: &&Report| now < it.clock.at + FRESH_FOR && !it.certificate.has_expired(earliest);
        let clocks =
            [own.time].into_iter().chain(self.reports.iter().filter(counts).map(|it| it.clock.at(now)));
        let (time, rival) = (consensus(clocks), self.rival.take());
        let Some(reading) = time.map(|time| Reading { time, at: now }) else { return };
        if let Some(same) = Standing::carried(Some(agreed), reading) {
            self.agreed = Some(same);
            return;
        }
        let rival = Standing::carried(rival, reading).unwrap_or(Standing { reading, since: now });
        if now - rival.since >= (rival.since - agreed.since).min(LONGEST_DISPUTE) {
            self.agreed = Some(Standing { since: now, ..rival });
        } else {
            self.rival = Some(rival);
        }
    }

    /// A host with an expired credential could report an early time to make that credential valid, so its report is
    /// ignored at first. But if our own clock is far ahead, every credential looks expired. So such reports are the
    /// last resort.
    fn first_time(&self, own: Reading) -> Option<SystemTime> {
        let valid = || self.reports.iter().filter(|report| !report.certificate.has_expired(own.time));
        let clock = |report: &Report| report.clock.at(own.at);
        consensus([own.time].into_iter().chain(valid().map(clock)))
            .or_else(|| valid().find_map(|report| Some(report.agreed?.at(own.at))))
            .or_else(|| consensus(self.reports.iter().map(clock)))
    }
}

/// The first of the clocks that most others agree with, if any two agree.
fn consensus(clocks: impl DoubleEndedIterator<Item = SystemTime> + Clone) -> Option<SystemTime> {
    let support = |time| clocks.clone().filter(|&other| agree(time, other)).count();
    clocks.clone().rev().max_by_key(|&time| support(time)).filter(|&time| support(time) >= 2)
}

/// For how long this machine has been suspended since it started. An `Instant` does not count that.
pub fn time_suspended() -> Duration {
    static MILLISECONDS: AtomicU64 = AtomicU64::new(0);
    // A pause between the two readings makes the difference too small, so the largest one is kept.
    let [boot, monotonic] = [ClockId::CLOCK_BOOTTIME, ClockId::CLOCK_MONOTONIC]
        .map(|it| Duration::from(clock_gettime(it).expect("Linux has both clocks")));
    let difference = boot.saturating_sub(monotonic).as_millis() as u64;
    Duration::from_millis(MILLISECONDS.fetch_max(difference, Relaxed).max(difference))
}

/// Whether two clocks are close enough to count as the same.
pub fn agree(a: SystemTime, b: SystemTime) -> bool {
    a.duration_since(b).unwrap_or_else(|behind| behind.duration()) <= TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterKey, Identity};

    const TRUE: u64 = 1_800_000_000;
    const YEAR: u64 = 365 * 86_400;

    fn time(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    /// What a machine whose clock says `own` agrees on and estimates, after reports of
    /// (host, its certificate's end, its clock, what it has agreed).
    fn after(own: u64, reports: &[(u32, u64, u64, Option<u64>)]) -> (Option<SystemTime>, SystemTime) {
        let (key, at, mut clocks) = (ClusterKey::generate(), Instant::now(), Clocks::default());
        let reading = |seconds| Reading { time: time(seconds), at };
        for &(host, end, clock, agreed) in reports {
            let credential = key.issue(Identity::Host(HostId(host).into()), Some(time(end)));
            let (certificate, agreed) = (credential.certificate().clone(), agreed.map(reading));
            clocks.on_report(
                reading(own),
                Report { host: HostId(host), certificate, clock: reading(clock), agreed },
            );
        }
        (clocks.agreed(at), clocks.estimate(reading(own)))
    }

    #[test]
    fn the_agreed_time_counts_a_suspension_once() {
        let (at, hour) = (Instant::now(), Duration::from_secs(3600));
        let agreed = Some(Standing { reading: Reading { time: time(TRUE), at }, since: at });
        let mut clocks = Clocks { agreed, ..Clocks::default() };
        assert_eq!(clocks.allowing_for(hour).allowing_for(hour).agreed(at), Some(time(TRUE) + hour));
    }

    #[test]
    fn whichever_of_three_clocks_is_wrong_the_true_time_is_agreed() {
        for wrong in [0, TRUE - 60, TRUE + 60, TRUE + 2 * YEAR] {
            for [own, a, b] in [[wrong, TRUE, TRUE], [TRUE, wrong, TRUE], [TRUE, TRUE, wrong]] {
                let reports = [(1, TRUE + YEAR, a, None), (2, TRUE + YEAR, b, None)];
                assert_eq!(after(own, &reports).0, Some(time(TRUE)), "{own} {a} {b}");
            }
        }
    }

    #[test]
    fn one_host_does_not_agree_with_itself_and_the_later_of_two_clocks_stands() {
        let early = (1, TRUE + YEAR, TRUE - 60, None);
        assert_eq!(after(TRUE, &[early, early]), (None, time(TRUE)));
        assert_eq!(after(TRUE - 60, &[(1, TRUE + YEAR, TRUE, None)]), (None, time(TRUE)));
    }

    #[test]
    fn a_host_that_has_found_agreement_passes_it_on() {
        assert_eq!(after(TRUE + 60, &[(1, TRUE + YEAR, TRUE, Some(TRUE))]).0, Some(time(TRUE)));
        assert_eq!(after(TRUE, &[(1, TRUE + YEAR, 0, Some(TRUE))]).0, Some(time(TRUE)));
    }

    /// The agreed time's error after each second, while three clocks are wrong together by `error(second)`.
    fn errors_while(seconds: u64, error: impl Fn(u64) -> u64) -> Vec<u64> {
        let (key, start, mut clocks) = (ClusterKey::generate(), Instant::now(), Clocks::default());
        let certificate = key.issue(Identity::Host(HostId(1).into()), Some(time(TRUE + YEAR))).certificate;
        let after = |second| {
            let clock = Reading {
                time: time(TRUE + second + error(second)),
                at: start + Duration::from_secs(second),
            };
            for host in [1, 2].map(HostId) {
                clocks
                    .on_report(clock, Report { host, certificate: certificate.clone(), clock, agreed: None });
            }
            clocks.estimate(clock).duration_since(time(TRUE + second)).unwrap().as_secs()
        };
        (0..seconds).map(after).collect()
    }

    #[test]
    fn a_time_on_which_wrong_clocks_agreed_is_dropped_once_they_have_been_right_for_as_long() {
        for error in [3600, 2 * YEAR] {
            let errors = errors_while(11, |second| if second < 5 { error } else { 0 });
            assert_eq!((errors[4], errors[10]), (error, 0));
        }
    }

    #[test]
    fn clocks_that_are_wrong_together_for_a_short_while_change_nothing() {
        assert_eq!(errors_while(40, |second| if (20..30).contains(&second) { 2 * YEAR } else { 0 }), [0; 40]);
    }

    #[test]
    fn expired_hosts_cannot_put_the_time_back() {
        let liar = |host| (host, TRUE - 60, TRUE - YEAR, Some(TRUE - YEAR));
        let honest = (1, TRUE + YEAR, TRUE, None);
        assert_eq!(after(TRUE, &[liar(7)]), (None, time(TRUE)));
        assert_eq!(after(TRUE, &[honest, liar(7), liar(8), liar(9)]).0, Some(time(TRUE)));
    }
}
