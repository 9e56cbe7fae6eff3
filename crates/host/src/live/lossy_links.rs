//! Which of a host's links keep losing packets.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use statite_protocol::HostId;

/// A link is lossy once it has lost packets in two such times in a row, and stays so for the second.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOSSY_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct LossyLinks(BTreeMap<HostId, Losses>);

struct Losses {
    look_at: Instant,
    packets: u64,
    had_risen: bool,
    lossy_until: Instant,
}

impl LossyLinks {
    pub fn is_lossy(&mut self, now: Instant, to: HostId, lost_packets: impl FnOnce() -> u64) -> bool {
        let link = self.0.entry(to).or_insert(Losses {
            look_at: now,
            packets: 0,
            had_risen: false,
            lossy_until: now,
        });
        if now >= link.look_at {
            let packets = lost_packets();
            let has_risen = packets > link.packets;
            let lossy_until = if has_risen && link.had_risen { now + LOSSY_FOR } else { link.lossy_until };
            *link = Losses { look_at: now + LOOK_EVERY, packets, had_risen: has_risen, lossy_until };
        }
        now < link.lossy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_burst_does_not_make_a_link_lossy_and_steady_loss_does_for_a_while() {
        let (mut links, start) = (LossyLinks::default(), Instant::now());
        let looks = [(0, 0), (200, 50), (400, 50), (600, 51), (800, 52), (20_000, 52), (31_000, 52)];
        let verdicts = looks
            .map(|(millis, lost)| links.is_lossy(start + Duration::from_millis(millis), HostId(1), || lost));
        assert_eq!(verdicts, [false, false, false, false, true, true, false]);
    }
}
