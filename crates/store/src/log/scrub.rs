//! Reads the log only to check it, so that damage is found while other hosts can still make up for it.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::time::Instant;

use super::segment::{Pace, SegmentNumber};
use super::{Shared, damage};

/// The directory is listed this many times for each segment that is read.
const LISTINGS: u32 = 10;

/// Goes round the segments, one at a time. It runs on the cleaner's thread, so none is reclaimed under it.
pub(super) struct Scrubber {
    last: SegmentNumber,
    since: Instant,
    listed: Instant,
}

impl Scrubber {
    /// Reopening has just read everything.
    pub fn new() -> Self {
        Self { last: 0, since: Instant::now(), listed: Instant::now() }
    }

    pub fn due(&self, shared: &Shared) -> Instant {
        self.listed + shared.settings.scrub_interval / LISTINGS
    }

    pub fn step_if_due(&mut self, shared: &Shared) {
        if Instant::now() >= self.due(shared) {
            self.listed = Instant::now();
            condemn_missing(shared);
        }
        if self.since.elapsed() < shared.settings.scrub_interval {
            return;
        }
        let catalog = shared.catalog.lock();
        let next =
            catalog.segments.iter().find(|it| it.header.number > self.last).or(catalog.segments.front());
        let Some(segment) = next.cloned() else { return };
        drop(catalog);
        (self.last, self.since) = (segment.header.number, Instant::now());
        match damage::assess(shared, &segment, Pace::Unhurried) {
            Ok(contents) if segment.header.is_whole_in(&contents) && segment.verifies_in(&contents) => {}
            // Even if it holds only garbage, reopening could not know that.
            Ok(_) => damage::condemn(shared, &segment),
            Err(error) => {
                tracing::error!(path = %segment.path.display(), %error, "cannot read a segment of the log")
            }
        }
    }
}

/// The head stays open, so writes to it succeed even once its file has been deleted.
fn condemn_missing(shared: &Shared) {
    let segments = shared.catalog.lock().segments.clone();
    let paths = match shared.disk.list(&shared.directory) {
        Err(error) if error.kind() != ErrorKind::NotFound => return,
        paths => HashSet::<_>::from_iter(paths.unwrap_or_default()),
    };
    if let Some(missing) = segments.iter().rfind(|segment| !paths.contains(&segment.path)) {
        damage::condemn(shared, missing);
    }
}
