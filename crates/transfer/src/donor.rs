//! Where a donor gets the state that it sends.

use statite_membrane::{Image, Lines};
use statite_protocol::{HostId, SessionId};
use statite_sky::{Link, Route};

use crate::base::Base;

/// What the transfer manager needs from its host.
pub trait Donor: Send + Sync {
    /// Cuts a base from the session's live copy, or says why not. It is called on a thread
    /// that has nothing else to do, and several calls may be under way at once.
    fn cut(&self, session: SessionId) -> Result<Base, String>;

    /// As `cut`, into the memory of an earlier one. Returns where the two differ, too.
    fn cut_again(&self, session: SessionId, earlier: Image) -> Result<(Base, Lines), String>;

    /// About how many bytes a cut of the session would have. It must answer at once.
    fn size(&self, session: SessionId) -> u64;

    /// How much of the host's memory its copies leave for cuts.
    fn spare_memory(&self) -> u64 {
        u64::MAX
    }

    /// The path that packets from this host to `to` take now, if it is known.
    fn route(&self, to: HostId) -> Option<Route>;

    /// How many routes to `to` a mark can select now. None, if the links honour no marks.
    fn marked_routes(&self, to: HostId) -> usize;

    /// The thin links over which a transfer to `to` can be striped now.
    fn parallel_links(&self, to: HostId) -> Vec<Link>;
}
