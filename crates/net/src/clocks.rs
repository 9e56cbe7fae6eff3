//! The time against which credentials' expiry is checked.
//!
//! Any one wall clock may be wrong, by any amount and in either direction. So a time is trusted only when two
//! clocks agree on it. Each reading is carried forward on the monotonic clock.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use statite_sky::HostId;

use crate::certificate::Certificate;

/// Clocks this close agree. It covers the longest round trip over which a reading is accepted.
pub(crate) const TOLERANCE: Duration = Duration::from_secs(2);
const MOST_READINGS: usize = 8;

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

#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// Each host's latest report, newest first.
    reports: VecDeque<Report>,
    agreed: Option<Reading>,
    /// A time that was agreed before this process started.
    floor: Option<Reading>,
}

impl Clocks {
    pub fn agreed(&self, now: Instant) -> Option<SystemTime> {
        self.agreed.map(|reading| reading.at(now))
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

        // A host with an expired credential could report an early time to make that credential valid, so its
        // report is ignored at first. But if our own clock is far ahead, every credential looks expired. So
        // such reports are the last resort.
        let now = own.at;
        let so_far = self.agreed(now).unwrap_or(own.time);
        let valid = || self.reports.iter().filter(|report| !report.certificate.has_expired(so_far));
        let clock = |report: &Report| report.clock.at(now);
        let time = consensus([own.time].into_iter().chain(valid().map(clock)))
            .or_else(|| self.agreed(now))
            .or_else(|| valid().find_map(|report| Some(report.agreed?.at(now))))
            .or_else(|| consensus(self.reports.iter().map(clock)));
        self.agreed = time.map(|time| Reading { time, at: now });
    }
}

/// The first of the clocks that most others agree with, if any two agree.
fn consensus(clocks: impl DoubleEndedIterator<Item = SystemTime> + Clone) -> Option<SystemTime> {
    let support = |time| clocks.clone().filter(|&other| agree(time, other)).count();
    clocks.clone().rev().max_by_key(|&time| support(time)).filter(|&time| support(time) >= 2)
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

    #[test]
    fn expired_hosts_cannot_put_the_time_back() {
        let liar = |host| (host, TRUE - 60, TRUE - YEAR, Some(TRUE - YEAR));
        let honest = (1, TRUE + YEAR, TRUE, None);
        assert_eq!(after(TRUE, &[liar(7)]), (None, time(TRUE)));
        assert_eq!(after(TRUE, &[honest, liar(7), liar(8), liar(9)]).0, Some(time(TRUE)));
    }
}
