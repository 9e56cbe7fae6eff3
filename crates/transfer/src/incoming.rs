//! Receives a base and stores it.
//!
//! No two donors cut the same bytes, so a stream that has broken off cannot be continued by another. But the pages that it
//! brought are mostly still right. If they were slow to come, the next donor is asked only for those that differ.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_membrane::Image;
use statite_protocol::SessionId;
use statite_store::Bases;

use crate::kept::{Kept, KeptImages};
use crate::payload::{check_session, receive_delta_sync};
use crate::pipe::{FetchState, PieceReader};
use crate::{Base, CutId, Error, Fetched};

/// The lost donor may have been the source, so the next fetch can wait for an election and a change of crew.
pub const PART_KEPT_FOR: Duration = Duration::from_secs(15);

pub(crate) struct Incoming {
    pub session: SessionId,
    pub cut: CutId,
    pub state: Arc<FetchState>,
    pub bases: Bases,
    pub kept: Arc<Mutex<KeptImages>>,
    /// As in [`Settings`](crate::Settings).
    pub worth_resuming: Duration,
}

impl Incoming {
    pub fn receive(&self, mut input: PieceReader) -> Result<Fetched, Error> {
        // A fetch that is refused, or still waiting its turn, has no file.
        input.fill()?;
        let began = Instant::now();
        let arriving = self.bases.receive(input, self.state.urgency.clone())?;
        let preamble = arriving.preamble();
        check_session(preamble, self.session)?;
        let position = preamble.position;
        let mut kept = self.state.keep.load(Relaxed).then(|| Base::to_overwrite(preamble)).transpose()?;
        let verified =
            arriving.finish(kept.as_mut().map(|base| base.image.memory_mut())).map_err(Error::from);
        if matches!(verified, Err(Error::Lost | Error::Stalled))
            && began.elapsed() >= self.worth_resuming
            && let Some(part) = kept.take_if(|part| self.is_mostly_here(&part.image))
        {
            self.kept.lock().keep(Kept::Part(self.session), part.image, Instant::now() + PART_KEPT_FOR);
        }
        let verified = verified?;
        if self.state.cancelled.load(Relaxed) {
            return Err(Error::Cancelled);
        }
        verified.publish()?;
        Ok(Fetched { position, kept, cut: self.cut })
    }

    /// `input` has the pages in which the donor's state differs from `image`.
    pub fn resume(&self, input: PieceReader, (mut image, until): (Image, Instant)) -> Result<Fetched, Error> {
        let (position, ledger) = match receive_delta_sync(input, self.session, &mut image, |_| true) {
            Ok(arrived) => arrived,
            Err(error) => {
                self.kept.lock().keep(Kept::Part(self.session), image, until);
                return Err(error.cause);
            }
        };
        let base = Base { position, ledger, image };
        let written = self.bases.write(
            &base.preamble(self.session),
            base.image.memory(),
            self.state.urgency.clone(),
        )?;
        if self.state.cancelled.load(Relaxed) {
            return Err(Error::Cancelled);
        }
        written.publish()?;
        Ok(Fetched { position, kept: self.state.keep.load(Relaxed).then_some(base), cut: self.cut })
    }

    fn is_mostly_here(&self, image: &Image) -> bool {
        self.state.bytes_left.lock().is_some_and(|left| left < image.memory().len() as u64 / 2)
    }
}
