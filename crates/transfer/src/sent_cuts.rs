//! The memory of cuts that have been sent. A receiver may ask what has changed since its cut, and after that the memory
//! serves for another.

use std::time::{Duration, Instant};

use statite_membrane::Image;

use crate::wire::TransferId;

/// Sessions are handed over at about the same time, so another cut usually follows within this.
const SPARE_LIFE: Duration = Duration::from_secs(5);

struct Sent {
    transfer: TransferId,
    image: Image,
    reserved_until: Instant,
}

/// Its methods return what is to be freed, so that no lock is held for that.
pub(crate) struct SentCuts {
    /// By the end of their reservations.
    cuts: Vec<Sent>,
    /// One is kept even if it is larger.
    most_bytes: u64,
}

impl SentCuts {
    pub fn new(most_bytes: u64) -> Self {
        Self { cuts: Vec::new(), most_bytes }
    }

    pub fn keep(&mut self, transfer: TransferId, image: Image, reserved_until: Instant) -> Vec<Image> {
        let place = self.cuts.partition_point(|it| it.reserved_until <= reserved_until);
        self.cuts.insert(place, Sent { transfer, image, reserved_until });
        let bytes = |cuts: &[Sent]| cuts.iter().map(|it| it.image.memory().len() as u64).sum::<u64>();
        let excess =
            (0..self.cuts.len() - 1).take_while(|&n| bytes(&self.cuts[n..]) > self.most_bytes).count();
        self.give_up(excess)
    }

    pub fn take(&mut self, transfer: TransferId) -> Option<Image> {
        self.cuts.extract_if(.., |it| it.transfer == transfer).next().map(|it| it.image)
    }

    pub fn take_spare(&mut self, now: Instant) -> Option<Image> {
        self.cuts.extract_if(.., |it| it.reserved_until <= now).next().map(|it| it.image)
    }

    /// Of those that are not reserved, only one is kept, and not for long.
    pub fn expire(&mut self, now: Instant) -> Vec<Image> {
        let spare = self.cuts.partition_point(|it| it.reserved_until <= now);
        let old = self.cuts.partition_point(|it| it.reserved_until + SPARE_LIFE <= now);
        self.give_up(old.max(spare.saturating_sub(1)))
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        self.cuts.first().map(|it| it.reserved_until + SPARE_LIFE)
    }

    fn give_up(&mut self, count: usize) -> Vec<Image> {
        self.cuts.drain(..count).map(|it| it.image).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_cut_is_not_overwritten_and_memory_is_bounded() {
        let (mut cuts, now, second) = (SentCuts::new(2 << 16), Instant::now(), Duration::from_secs(1));
        let mut keep =
            |id, until| cuts.keep(TransferId(id), Image::blank(vec![id as u8], 1 << 16).unwrap(), until);
        assert!(keep(1, now + 2 * second).is_empty() && keep(2, now + second).is_empty());
        assert_eq!(keep(3, now + 3 * second)[0].header(), [2]);
        assert!(cuts.take_spare(now).is_none() && cuts.expire(now).is_empty());
        assert_eq!(cuts.take_spare(now + 2 * second).unwrap().header(), [1]);
        assert!(cuts.take(TransferId(1)).is_none());
        assert_eq!(cuts.expire(cuts.next_expiry().unwrap())[0].header(), [3]);
    }
}
