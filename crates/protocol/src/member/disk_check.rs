//! Reading a base and a bundle that were found on the disk, before anything is acknowledged on the strength of them.
//!
//! Building a copy reads both. A member that waits to build one, or has no memory for it, has them read without that.

use std::time::Duration;

use crate::context::Context;
use crate::{Action, BaseCheck, BundleHash, Position, Time};

const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DiskCheck {
    /// It may have rotted while the host was down.
    pub is_bundle_unread: bool,
    /// The last check could not read everything. Building a copy finds out why, and replaces a damaged bundle.
    pub needs_copy: bool,
    /// `NEVER` while an answer is awaited.
    next_at: Time,
}

impl DiskCheck {
    pub fn ask(&mut self, ctx: &mut Context, base: Position, bundle: BundleHash) {
        if ctx.now >= self.next_at {
            self.next_at = Time::NEVER;
            ctx.act(Action::CheckBase { session: ctx.session, base, bundle });
        }
    }

    pub fn on_copy_built(&mut self) {
        (self.is_bundle_unread, self.needs_copy) = (false, false);
    }

    pub fn on_outcome(&mut self, now: Time, outcome: BaseCheck) {
        self.needs_copy = outcome == BaseCheck::Failed;
        self.is_bundle_unread &= self.needs_copy;
        self.next_at = if self.needs_copy { now + RETRY_AFTER } else { now };
    }
}
