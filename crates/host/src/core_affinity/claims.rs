//! Which host has which core. A claim is an abstract Unix socket name, which every process on the machine can see.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// The share of the time that a live thread must run to keep its claim. Making a claim takes twice this.
pub(super) const LEAST_BUSY: f32 = 0.06;
/// The share of the time that the unclaimable cores must be idle for a claim to be kept. Making one takes twice this.
const LEAST_IDLE: f32 = 0.1;

pub(super) struct Claims<'a> {
    prefix: &'a str,
    claimable: &'a [usize],
    qualifies: bool,
    /// The socket holds the core's name, so the claim ends with the process however that ends.
    held: Option<(usize, UnixDatagram)>,
}

impl<'a> Claims<'a> {
    pub fn new(prefix: &'a str, claimable: &'a [usize]) -> Self {
        Self { prefix, claimable, qualifies: false, held: None }
    }

    /// Whether this host would have a core, if there were one to claim.
    pub fn qualifies(&self) -> bool {
        self.qualifies
    }

    pub fn own(&self) -> Option<usize> {
        self.held.as_ref().map(|&(core, _)| core)
    }

    pub fn is_taken(&self, core: usize) -> bool {
        let answers = || UnixDatagram::unbound()?.connect_addr(&self.name(core)?);
        self.claimable.contains(&core) && answers().is_ok()
    }

    /// `busy` and `idle` are shares of the time since the last review.
    pub fn review(&mut self, busy: f32, idle: f32) {
        let held = self.held.take();
        let factor = if self.qualifies { 1.0 } else { 2.0 };
        self.qualifies = busy > factor * LEAST_BUSY && idle > factor * LEAST_IDLE;
        let take = |&core: &usize| Some((core, UnixDatagram::bind_addr(&self.name(core).ok()?).ok()?));
        if self.qualifies {
            self.held = held.or_else(|| self.claimable.iter().find_map(take));
        }
    }

    fn name(&self, core: usize) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("{}-{core}", self.prefix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(claims: &mut Claims, busy: f32, idle: f32) -> Option<usize> {
        claims.review(busy, idle);
        claims.own()
    }

    #[test]
    fn busy_live_threads_each_get_a_core_until_none_is_left_to_claim() {
        let prefix = format!("statite-test-{}-each", std::process::id());
        let [mut a, mut b, mut c] = [(); 3].map(|()| Claims::new(&prefix, &[4, 5]));
        assert_eq!(after(&mut a, 0.01, 0.5), None);
        assert_eq!([&mut a, &mut b, &mut c].map(|host| after(host, 0.3, 0.5)), [Some(4), Some(5), None]);
        assert!(c.qualifies() && c.is_taken(4) && !c.is_taken(6));
        drop(a);
        assert_eq!(after(&mut c, 0.3, 0.5), Some(4));
    }

    #[test]
    fn a_full_machine_takes_the_core_back_until_it_has_clearly_more_room() {
        let prefix = format!("statite-test-{}-full", std::process::id());
        let mut host = Claims::new(&prefix, &[0]);
        let claimed = [0.5, 0.15, 0.05, 0.15, 0.25].map(|idle| after(&mut host, 0.3, idle).is_some());
        assert_eq!(claimed, [true, true, false, false, true]);
    }
}
