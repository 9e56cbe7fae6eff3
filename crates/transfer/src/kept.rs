//! Images that a later transfer may start from. They take only memory that the host has no other use for.

use std::time::Instant;

use statite_membrane::Image;
use statite_protocol::SessionId;

use crate::wire::TransferId;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kept {
    /// The cut that this transfer sent. Its receiver may ask what has changed since.
    Cut(TransferId),
    /// The part of a base that had arrived when its donor was lost.
    Part(SessionId),
}

struct Entry {
    name: Kept,
    image: Image,
    until: Instant,
}

/// The first to expire comes first.
#[derive(Default)]
pub(crate) struct KeptImages(Vec<Entry>);

impl KeptImages {
    pub fn keep(&mut self, name: Kept, image: Image, until: Instant) {
        let place = self.0.partition_point(|it| it.until <= until);
        self.0.insert(place, Entry { name, image, until });
    }

    /// Returns when it would have expired, too.
    pub fn take(&mut self, name: Kept) -> Option<(Image, Instant)> {
        self.0.extract_if(.., |it| it.name == name).next().map(|it| (it.image, it.until))
    }

    /// Gives up those that are too old or do not fit.
    pub fn take_surplus(&mut self, now: Instant, most_bytes: u64) -> Vec<Image> {
        let bytes = |from: usize| self.0[from..].iter().map(|it| it.image.memory().len() as u64).sum::<u64>();
        let count =
            (0..self.0.len()).take_while(|&n| self.0[n].until <= now || bytes(n) > most_bytes).count();
        self.0.drain(..count).map(|it| it.image).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn images_go_when_they_expire_or_memory_is_short() {
        let (mut kept, now, second) = (KeptImages::default(), Instant::now(), Duration::from_secs(1));
        for id in [2, 1, 4, 3] {
            let image = Image::blank(vec![id], 1 << 16).unwrap();
            kept.keep(Kept::Cut(TransferId(id.into())), image, now + second * id.into());
        }
        assert!(
            kept.take(Kept::Cut(TransferId(3))).is_some() && kept.take(Kept::Cut(TransferId(3))).is_none()
        );
        let mut freed =
            |at, bytes| Vec::from_iter(kept.take_surplus(at, bytes).iter().map(|it| it.header()[0]));
        assert_eq!([freed(now, 2 << 16), freed(now + 2 * second, u64::MAX), freed(now, 1)], [[1], [2], [4]]);
    }
}
