//! What the sky offers between two parties.

use std::sync::Arc;

use statite_sky::RouteNumber;

use crate::clock::Nanos;
use crate::link::{Class, Link};

/// The route that a packet's DSCP selects, if it is marked as part of a base.
pub(crate) type Mark = Option<RouteNumber>;

#[derive(Clone, Copy)]
pub(crate) enum Medium {
    Laser,
    Ground,
    /// The same links, to or from a forwarder.
    Forwarded,
    /// The lab's direct link to every host, which ignores the sky.
    Wire,
    /// The local network between a site's stations.
    Site,
}

pub(crate) struct Path {
    pub medium: Medium,
    pub links: Vec<Arc<Link>>,
    pub class: Class,
    pub route: RouteNumber,
    pub delay: Nanos,
    pub jitter: Nanos,
    pub loss: f64,
    /// Where the destination lives.
    pub machine: usize,
}
